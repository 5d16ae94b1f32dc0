# 1160. An archive that arrives after a restored cluster has started is never taken up

Mended. 2027-01-09.

## How it showed

An outside test of the operator's tools mounted the archives only after a restored cluster's first start. In another run the volumes were half copied at that start.
All five coordinators stayed `damaged`, and confirmed payments had no answer. A restart mended the first case. The second needed files to be removed by hand.

## Cause

A restored directory has no stubs, and it looked in its archive only at the start. It then gave each volume a stub with the size that it had seen, and never corrected that.

## Fix

The mover looks for volumes without a stub at each turn, and syncs what it finds. A volume gets a stub only if it has the size that the checkpoint lists. A start drops any stub whose size is not its file's, which also mends those of 1bac1a95.
Stubs from `restore fetch` would have covered only restores, and not a wiped replica or a bundle that is already made.

`TestAVolumeThatReachesTheArchiveAfterTheStartIsTakenUp` and `TestAStartDropsAStubThatHasTheWrongSize` fail without it. Both of the tester's scripts now hold.

## Cost

The archive's folder is listed every two seconds.

## Attack

A second tester tried a late mount, a half copy with no restart, one short file, empty files, and files of full size with holes. All were taken up, and no answer changed among about 900 payments.
