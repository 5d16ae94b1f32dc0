# 1682. A corrupt inode stops a replica at every start

Mended. 2027-01-09. It is a part of K67, which a tester of storage found ([bug 145](145-file-cannot-be-opened.md)).

## How it showed

With a wrong checksum in the inode of its manifest, on ext4, a replica ended at each start beside four sound peers. A file of the log or a mark did the same.

## Cause

The file system will neither remove, rename nor replace such a name. Only a checkpoint's files had stand-ins, since a repair could bring back an old manifest or segment.

## Fix

When such a name must be changed, the directory first writes a note beside it, ending in `.corrupt`. From then on the name means its stand-in, also after a repair.
Until then the file is merely unreadable, so the replica still waits until it can be spared. A corrupt mark counts as a lost one.

All five cases of `TestADirectoryWithACorruptInodeOpensAndStaysTheSameAfterARepair` fail without the fix.
On real processes and ext4 we corrupted the manifest, a segment, a mark and then the manifest's stand-in. The cluster was healthy within five seconds of each start.

## Cost

A small file stays for each such name. Earlier releases do not know the notes, and take such a directory for a damaged one.

A second reader, by reading alone, found no way to vote with a promise forgotten.
