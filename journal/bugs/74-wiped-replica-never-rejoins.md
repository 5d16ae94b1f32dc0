# 74. A wiped replica never rejoins if the links' delay varies

Mended. 2027-01-05.

## How it showed

The plan `jitter` of the independent check wipes a site while every link's delay varies, and no link is short of bandwidth. With up to 40 ms the site had not voted again after two minutes.
It fetched 128 KiB a second, while its source grew by 485 KiB a second. Busy processors had the same effect.

## Cause

A replica that nobody needs slows its fetching when round trips grow by 10 ms, since that is how a queue shows. A delay that merely varies looks the same, so the rate fell to its floor.
Pulls of the log had a higher floor, which follows the log's growth. Files had none.

## Fix

Files and the log now have the same floor, which is one and a half times the rate at which the log grows (`peers.View.CatchUpRate`). That alone ended the fetch, but slowly, and under a light load
a large checkpoint would still have taken hours. So the delay that is left after a second at that floor counts as noise, since slowing down has not ended it. Up to 50 ms of it is added to the target, at rates below 4 MiB a second.

| the delay varies by | f4573d5 | with the floor | and with the noise |
|---|---|---|---|
| 0 ms | 4.0 and 4.4 s | 5.8 s | 5.8 s |
| 20 ms | 48 and 62 s | 43.8 s | 15.8 s |
| 40 ms | not in 120 s | 72.0 s | 19.9 s |

These are the times until the site voted again. Each of the last two columns is one run, on six cores that tests were using too. Both runs broke no rule, but ended with an error because rule 15 was not exercised.
We did not run the case of busy processors again.

At first the measured noise faded over 30 s, and the rate faded with it. `TestALargeCheckpointComesInGoodTimeThoughRoundTripsVary` then passed by luck: with ten other seeds it took 20 to 39 s, where it allows 32.
The noise is now kept whole for those 30 s, and the same seeds take 15 to 27 s, and one 34.

## Tests

`TestACheckpointIsFetchedFasterThanTheLogGrowsThoughRoundTripsVary`, `TestALargeCheckpointComesInGoodTimeThoughRoundTripsVary` and `TestAFollowerCatchesUpThoughItsRoundTripsVary`. Each half of the fix has a planted bug.

## Cost

On a link with little to spare, a replica that fetches files now takes one and a half times its group's usual traffic whatever the queue, and may keep a queue of 60 ms where it kept one of 10 ms.

## Attack

A second reader asked whether a real queue can pass for noise. It can, when the floors of many groups together fill a link, but the harm is bounded by the 50 ms that the cost above names. This was by reading only.
