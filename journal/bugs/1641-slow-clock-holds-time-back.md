# 1641. One slow clock beside two lost sites makes payments wait ever longer

Mended, but for a clock that runs slowly. 2027-01-09. An outside test of the operator's tools found it, as part of [bug 887](887-the-status-and-alerts-miss-faults-of-disks-and-clocks.md). No answer was wrong.

## Cause

The agreed time was the slowest of the three clocks. A site whose host is behind the log's time runs on from that a tenth slow, so the cluster lost six seconds a minute, and payments became too early.

## Fix

We had argued that one slow clock looks just like two fast ones. That is true of the times of day, but the slow host also knows how long ago a time was agreed, by its monotonic clock, which heartbeats already carry.
Each clock now counts as no earlier than that time plus what its own host has measured since (`peers/stopwatch.go`).

- No sound host's count passes the truth, and the agreed time still needs three. So two wrong clocks, monotonic ones included, open no time lock and expire nothing early.
- The result never passes what three clocks could show if the absent ones were heard. So nothing changes while all five are heard.
- No stopwatch is set while a restore's lead may last, since validators count on that lead to shrink.

No message or log changes.

## What is left

A host whose monotonic clock is slow too, or one that starts with a slow clock, knows nothing of the time that it missed. The others then do look just like two fast clocks, and S8 forbids following those.
After a start, the lag is the length of the outage, and does not grow. `TestASlowClockThatRestartsBesideTwoLostSitesDoesNotHoldTimeBack` is expected to fail. For twenty admission windows or more after a restore, all is as before.

## Cost

After three clocks were ahead, the cluster's lead does not shrink while three sites are absent or still fast.

## Tests

`TestOneSlowClockBesideTwoLostSitesDoesNotHoldTimeBack`, `TestTwoWrongClocksOfThreeNeitherHoldTimeBackNorPushItAhead` and `TestPaymentsAreNotTooEarlyBesideASlowClockAndTwoLostSites` fail without the fix.
Our first form kept each stopwatch within a second of the agreed time. One restart then wiped them all, and it failed `TestThreeClocksThatWereFastLeaveNothingForOneToBringBack`.
The fix has run only in the simulator. An attack there found [bug 1880](1880-pause-counted-twice.md).
