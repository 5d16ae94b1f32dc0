# 96. The status is healthy beside a job that is stuck

Partly mended. 2027-01-05.

## How it showed

It was found by reading. A new shard with one node that never starts leaves its job at `starting` for ever, and `kestrel status` says that nothing needs attention.

## Cause

The status listed the jobs, but did not judge them. The map knew when a step began, and not when it last made progress, and a sound step may take hours.

## Fix

The map records when each job's step, or what that is waiting for, last changed. After an hour without a change the status is degraded, and names the job.

## Tests

`TestAJobThatHasWaitedForADayIsNotHealthy`.

## Cost

A job has one more field in the map.

## Attack

A second reader found, by reading, that any change in the words of what a job waits for counts as progress. So a job that goes round in circles, as when a new replica begins its fetch again and again,
is not named as standing still. The status still shows the job and what it waits for. This is not mended. `TestAJobThatGoesRoundInCirclesIsNotHealthy` shows it, and is expected to fail.
