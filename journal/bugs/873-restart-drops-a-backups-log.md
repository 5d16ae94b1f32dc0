# 873. A replica that restarts drops the log that a stopped backup needs

Mended in part. 2027-01-09. It was in 1bac1a95. Its id is K22.

## How it showed

The manual admitted it. A test on real processes then asked a replica to keep its log, restarted it, and found the entries gone while the log was far from full.

## Cause

A backup's hold on the log was only in memory.

## Fix

The node keeps an empty file for each backup that has asked, and renews it hourly. At its start it asks again in each one's name, before the replica can trim anything.
The file is beside the data directory, whose formats could change only with a level. The test is `TestARestartedReplicaKeepsItsLogForABackupThatHasStopped`.

## Cost

A restart can prolong a dead backup's hold by a day, within `log_kept_bytes`. A backup that stops for longer than that much log lasts still has a gap, an alarm and a new base, since no finite disk covers every absence.

## The expected failure

`TestABackupThatStopsForLongerThanTheLogLastsHasNoGap`.
