# 1721. A base that is interrupted may never end

Mended for old outcomes. 2027-01-09. What [870](870-backup-stalls-on-long-round-trips.md) left of K68, from the known issues.

## How it showed

On the tests' stand-in for a cluster, a backup that was killed every 25 s never had a base that takes 80 s to copy.

## Cause

Only its memory knew which files it had copied. A first base has every volume of outcomes, which can take days.

## Fix

Each volume that is copied leaves a signed note in the store, until the base is complete. A backup that starts takes up those whose objects are all there.

## Cost

Two small objects are written and deleted for each volume.

## What is left

The coins and recent outcomes must still be copied in one run, since the replicas soon replace those files. That is 16 minutes at full size.

## Tests

`TestABaseEndsThoughTheBackupIsKilledBeforeAnyOneRunCouldCopyIt` and `TestAResumedBaseCopiesAgainWhatTheStoreHasLost`.

## Second reading

A reading beside pruning found no way to a base that verifies and restores short. A resumed volume is only checked to be present, so one that was altered meanwhile is left for `verify` to name.
