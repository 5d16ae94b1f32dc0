# 6000. A step from idle excuses a faulty leader

Mended. 2027-01-10. No release has it.

## How it showed

In `sim --fault late --whole`, three seeds of four kept the late leader for seconds, and payments waited 4.9 to 7.0 s. `thin` took up to 3.2 s.

## Cause and fix

After a step from idle, [a leader was held to half of its best](../loaded-leaders.md) until no payment had queued for two seconds. In those runs some payment queued in nearly every second, so that never came.
Now only a queue of over a second prolongs that excuse, and no load excuses heartbeats that are all late. `TestShortQueuesAfterAStepFromIdleExcuseNoFault` and `TestALoadedLeaderIsEvictedIfEveryHeartbeatIsLate` hold the two rules.
Sixty ordinary seeds and the stories had passed. Nobody has attacked the fix.
