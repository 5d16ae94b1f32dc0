# 2062. Leads keep returning to a site that loses one size of frame

Open. 2027-01-09. CI's simulator found it, with seed 82445550 at level 2. No answer was wrong.

## How it showed

Site c vanished, and site d lost every frame of one size. Five payments waited up to 10.3 s, though three sites were sound.

## Cause

A payment waited in vain, so leaders handed over to sites that might do better. Site d passes for sound until it leads, and each group finds that out for itself.
Six leads went there within eight seconds. The shards' followers evicted theirs in under two seconds, but the two coordinators kept theirs for five and six.
Meanwhile they blamed sound leaders of shards, which handed over in turn. This is the kind of [bug 94](94-chains-of-failed-leaders.md). We read the trace's changes of leader, and did not follow single frames.

## What was tried

Nothing, since it was found too late for a change to leadership to be tested. The cures for K88 and K89 that were built earlier contradict tests that limit elections.

## Test

`TestLeadsDoNotKeepReturningToASiteThatLosesOneSizeOfFrame` replays the seed. It has passed since the control changed, which may only have changed what the seed does.

## Later

The seed passes since [credit](../credit.md) and the rule for slow machines, so its test is now an ordinary one. Those also changed what the seed draws, so this does not prove a cure.
