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

A second tester changed the manifests of a shard, a coordinator and the map at three sites in seven ways: halved, doubled, a byte shorter or longer, with junk added, grown to 50 MB, and cut under running replicas. The cluster was healthy after each. A manifest that had lost 512 bytes at its front still counted as lost, though its second copy was whole, and at three sites that stopped payments (2 of 2 runs).

That is mended too: the second copy is now looked for from the end of the file (`TestAManifestThatHasLostItsFrontIsReadFromItsSecondCopy`).
