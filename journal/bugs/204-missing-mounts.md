# 204. Old directories beneath missing mounts elect a leader

Fixed. 2027-01-08.

## How it showed

Three sites copied their data to new disks, and mounted those over the old directories. After a stop of all five, the mounts were missing. The old directories confirmed a second spend of a coin.

## Cause

The old directories were originals, so nothing barred them, and three could elect once the other two had had their time.

## Fix

Each is behind its [anchor](../anchors.md), and so barred. After a reboot with anchors in memory they are unproven instead, and the two other sites refuse their logs.

## Tests

`TestThreeDisksThatAreBehindTheirAnchorsStopTheGroupWhateverTheWord` and `TestARunOnAnOldDirectoryDoesNotBarTheRightOne`. The scene `missing-mounts` of `TestAnAccidentCostsNoPayment` has it on real processes.

## Cost

The right disks are unproven when they return, so they need all five sites or the word.
