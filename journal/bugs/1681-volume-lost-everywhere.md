# 1681. A volume that is lost at every site ends all new bases

Mended in part. 2027-01-09. It was a reader's lead.

## How it showed

In the simulator, one volume was removed at every site that had it. No replica lent a checkpoint again, so after its next gap a backup would have been of no use.

## Cause

A replica that lacked any file lent nothing. It also installed each new checkpoint without waiting for a peer to confirm it, and only confirmed ones are lent.

## Fix

Both rules now ask whether the checkpoint lacks anything but volumes that no peer supplies. The loan still lists those, and a backup takes them from its last base, as it does every volume.
A voter that was away comes back by [bug 1680's](1680-voter-waits-for-absent-archives.md) rule. The replicas still report the loss.

`TestAVolumeThatIsLostEverywhereStopsNoLoanAndNoReturn` fails without the fix, and `TestAReplicaLendsNothingWhileItsArchiveIsArriving` guards it. The backup's side was only read.

## Cost

None that we know of.

## What is left

A base still fails if its store lacks that volume too, and nothing gives the store's copy back to the cluster.
No replica counts as whole, so a wiped one does not vote again until the volume is put back or pruned (`TestAWipedReplicaVotesThoughAVolumeIsLostEverywhere`, expected to fail).
We built no cure for that. A replica cannot tell a lost volume from one whose archives are away, and that rule is what keeps an operator from wiping its last copy.

A second reader, by reading alone, found that no base completes without every file. One also fails if only one site had given the lost volume to the store.
