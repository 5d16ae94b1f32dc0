# 1723. An upgrade is finalised past a silent backup

Mended. 2027-01-09. An outside test of the operator's tools found it. It broke U3.

## How it showed

A backup of 1bac1a95 was paused while the sites restarted. `upgrade finalise` passed, and the backup then exited with 78.

## Cause

The map's replicas forgot a backup's release when they restarted, and one of unknown release was let pass.

## Fix

They save the release, and a backup whose release is not known stops `finalise`, as a silent node does.

## Cost

A backup that ended under 1bac1a95 must have its credential revoked first. The status has always asked for that.

## Tests

`TestAnUpgradeNamesTheBackupsThatItWouldStop`, which had demanded the fault, and `TestAStoppedBackupsReleaseOutlivesARestartOfTheMap`.

## Second reading

It was only read, and nothing was found.
