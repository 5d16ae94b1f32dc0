# 565. A slow clock at the restore refuses true claims

Fixed. 2027-01-08. Found by [the review of the restore](../restore-attack.md).

## How it showed

The new log time is one window after the later of the logs' end and the clock of the machine that builds. That machine is offline, so nothing sets its clock.
If it was behind, and the backup had stopped some minutes before the cluster, true claims expired "later than the cluster could have admitted". They fell outside the span too, so they would be called expired.

## Fix

`plan` and `build` refuse a clock that is behind both a coordinator's log time and the backup's last listing of that log. The plan prints the new cluster's time.
A clock that is between the backup's end and the true time, or ahead, cannot be detected. The manual says to set it.

## Tests

`TestADeskWhoseClockIsBehindTheBackupIsRefused`, and the planted bug `restore-believes-a-slow-clock`.
