# 2001. A store makes no sale until its client has followed a step of the clock

Mended. 2027-01-09. A review of changed tests found it.

## How it showed

The [third fix for 1000](1000-machine-is-put-back.md#a-third-fix) let `TestAClockThatStepsNeitherEndsTheMarksNorMakesTheStoreStale` take "try again" for a sale.

## Cause

A sale needs its mark, and a mark's expiry came only from the client's idea of the time.

## Fix

If the cluster finds a mark early or expired, the store finds the cluster's time by bisection, asking which unsent payments have expired. It then looks again, since a slow clock cuts a look short, and sends the mark by that time. It keeps no correction.

## Tests

That test again requires the sale, and fails without the fix. `TestAnOldCopyWhoseClockHasSteppedDoubtsItsSale` covers the second look. Neither uses a real clock.

## Cost

About 20 questions in turn for each mark, until the client has followed the step, which takes it a few seconds.

## Attack

A second tester only read the fix, and found nothing. No real clock was stepped.
