# 907. Archives that are lost or unreadable count as sound

Mended. 2027-01-09.

## How it showed

Outside tests of disks and of the operator's tools both removed three sites' archives. The status said that any two sites could be lost, and losing the other two lost the old outcomes.
When the archives' file systems failed instead, the status stayed healthy.

## Cause

The archive's trouble was only a line in the status, which neither readiness nor the count of spare sites read. And the watch only asked whether the folder exists, which a failed file system still answers.

## Fix

A replica whose volumes are in an archive that is away reports itself as damaged, and not ready. The watch reads a byte of a volume from the device.
The tests are `TestAnArchiveThatOnlyShowsItsFolderIsAway` and `TestOldOutcomesMoveToAnArchiveAndOutliveItsFaults`.

## Cost

One small read of the archive every two seconds. Changes that need a sound group are refused while too many archives are away.

## Attack

With all five archives away the status spared no site, and payments settled. Volumes that were removed from folders that stayed went unnoticed for 40 s, until the scrub found them.
