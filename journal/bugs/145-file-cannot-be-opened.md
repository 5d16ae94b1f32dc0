# 145. A file that the device fails to open ends the replica, and is never mended

Mended. 2027-01-06.

## How it showed

A tester of replication and storage found it. For 14 s, `strace` failed every opening of a shard's checkpoint files at three sites. No write failed, and yet all three replicas ended, and payments stopped.
With one bit flipped in a checkpoint file's inode on ext4, a replica ended at every start, beside four sound peers. That breaks P19 and P47 of [the promises](../promises.md).

## Cause

A read that failed counted as damage, and so did a missing file. Any other failure to open a file stopped the process, as a failed write does.

## Fix

Every file that is opened to be read now goes through `openSaved`. It treats EIO, EBADMSG and EUCLEAN as a read does: it tries three times, and then reports damage.
That alone does not mend a corrupt inode, since ext4 will neither remove that name nor rename over it. So a checkpoint's file then gets a stand-in, with the suffix `.2`, which the rest of the replica never sees.

The manifest and the log get no stand-in. A repair of the file system could bring the first file back, and an old manifest or segment would then hide the current one.
A replica with such an inode stops when it fails to remove or replace the file, and says to repair the disk. That is a failed write.

## Tests

`TestABlobOrManifestThatCannotBeOpenedIsDamage`, `TestASegmentThatCannotBeOpenedIsDamageAndChangesNothing`, `TestARunningLogTakesASegmentThatCannotBeOpenedForDamage` and
`TestABlobWhoseInodeIsCorruptIsMendedAndSwept` each fail without the fix. Both of the tester's cases were run again. No replica ended, and the cluster was healthy afterwards.

## Cost

Removing a checkpoint's file takes one more system call. A data directory may hold a file whose name ends in `.blob.2`.

## Attack

A second tester failed the opening of checkpoint files at three sites, and corrupted the inode of each kind of file in a data directory in turn; checkpoint files were mended, and the manifest and the log's files stopped the replica as documented. It found that the fix had added a bug: if an old file of the log, other than the oldest, fails to open at a start, the log is not compacted again until the next start, while the status says healthy (2 of 2 runs). An old file that is found empty does the same, and a restart does not cure that. It also found that a corrupt inode of one of the log's marks ends the replica at its start, with no failed write and no advice to repair the disk.

The first is [bug 159](159-log-is-never-compacted.md). For the second, the message now says to repair the file system. The replica still stops, since its next write would have to rename that mark.
