# 119. A burst on thin links evicts a shard's leader about once in ten

Open. 2027-01-05.

## How it showed

`TestABurstEvictsNobody` failed in a whole run of CI, at 07984fe. It offers nearly seven times the load for a second, on links that carry two and a half times that load, and allows no eviction.
We first put it down to [bug 116](116-tall-burst-costs-leaders.md). But its script also fails without that bug, both before it was made and after it was mended.

| commit | bursts at once, and cores | runs | with an eviction | longest wait |
|---|---|---|---|---|
| bb55f52 | six on 32 | 18 | 2 | 2.7 s |
| 4c247ae | six on 32, in turn with the row above | 18 | 0 | 2.4 s |
| the same code | three on 16, beside other work | 15 | 3 | 2.9 s |

## Cause

It has not been traced. In each run whose logs we read, a shard's leader was evicted by its followers, and in the three that we timed, that was within a second of the burst's start.
The coordinator and both shards were led from one site. So their entries probably fill that site's link before the windows have found its limit.

## Fix

None was tried.

## What a user would see, and what to do

"Evicting the leader" just after a burst, and waits that are up to 0.8 s longer. No answer is wrong. Give the links more room.
A developer sees the step `stalls` fail now and then. Do not ease its test.

## Tests

`TestABurstEvictsNobody` shows it by chance, and is not marked as expected to fail. We have no test that fails in every run.
