# 147. A manifest that has lost or gained a few bytes counts as lost, though its first copy is whole

Mended. 2027-01-06.

## How it showed

A tester of replication and storage found it. While three sites were stopped, each manifest lost its last 512 bytes, or gained 512. None of the three replicas could read its promises, and the shard stayed stopped.
P19 of [the promises](../promises.md) says that one unreadable copy is mended at any number of sites.

## Cause

The two copies were looked for in the two halves of the file, so any change of its length lost both.

## Fix

If neither half is sound, the first copy is looked for at the end of each page in turn. Its checksum says where it ends. The replica then writes the manifest again.

## Tests

`TestAManifestOfAnotherLengthIsReadFromItsFirstCopy` tries every length in steps of 512 bytes, and fails without the fix. Both of the tester's cases were run again, and the cluster was healthy.

## Cost

None.

## Attack

Not yet made.
