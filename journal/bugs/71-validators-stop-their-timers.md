# 71. After a failover and a shard's outage, validators neither repeat a lost payment nor give it up

Mended. 2027-01-05.

## How it showed

In the third outside trials a coordinator's leader failed, and a shard lost its majority while the successor was retrying the stranded payments. A payment for another shard, whose frame was lost, then had no answer for a minute.

## Cause

The inherited retries stayed in the leader's queue, behind a window that never opened. Every answer therefore told of an ever older backlog, and validators stopped their timers for all younger payments, of every coordinator.

## Fix

When a shard stalls, the leader takes the retries that touch it out of the queue, and lets them rest until it returns. A validator keeps the age of the backlog, and its timers, for each coordinator.

## Tests

`TestALostSubmitIsRepeatedWhileAnotherShardIsAway`, and `TestOneCoordinatorsBacklogStopsNoTimerOfAnother` for the validator.

## Cost

None is known.

## Attack

A second reader looked for a payment that could be left with no timer, now that each coordinator has its own: one whose home changes while it waits, and a call with several homes.
A payment that changes its home starts that home's timers, so each still gets one reply.

Another reader ran the story 200 times with random timings, with up to 3,000 stranded payments, with more payments for the lost shard, and with the crash of a second replica of the coordinator.
The payment whose frame was lost was always answered within four seconds.
