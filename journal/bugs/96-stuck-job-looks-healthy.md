# 96. The status is healthy beside a job that is stuck

Open. 2027-01-05.

## How it showed

It was found by reading. A new shard with one node that never starts leaves its job at `starting` for ever, and `kestrel status` says that nothing needs attention.

## Cause

The status lists the jobs, but does not judge them. The map knows when a step began, and not when it last made progress, and a sound step may take hours.

## Fix

None was tried.

## What a user would see, and what to do

A job that stays on the same line under a healthy status. Read the status's list of jobs until it is empty: each says what it is waiting for.

## Tests

`TestAJobThatHasWaitedForADayIsNotHealthy` is expected to fail.

## Attack

Not yet made.
