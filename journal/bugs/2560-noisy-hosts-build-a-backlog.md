# 2560. Noisy hosts build a long backlog

Open. 2027-01-10. The simulator found it, with seed 2540002649, the only one of 5,000 fresh ones to fail. No answer was wrong.

## How it showed

Hosts stopped for a quarter of a second now and then, with the links two thirds full. Payments waited up to 12.8 s, and the backlog outlasted the noise by 16 s. It is the same at 4736fa4f.

## Cause

It has not been traced. No leader was evicted, so it is not the chain of [bug 93](93-chain-of-evictions.md). All four leads had left the preferred site before the noise began, and three were handed back 38 s after that beginning.

## What was tried

Nothing, since it was found too late for a fix to be tested.

## Test

`TestNoisyHostsBuildNoLongBacklog` replays the seed. It has passed since the control changed, which may only have changed what the seed does.

## Later

The seed passes since [credit](../credit.md) and the rule for slow machines, so its test is now an ordinary one. Those also changed what the seed draws, so this does not prove a cure.
