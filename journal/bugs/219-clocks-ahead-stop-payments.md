# 219. Three clocks that are far ahead stop payments for as long as their error

Mended. 2027-01-08.

## How it showed

It was found by reading. A story then put the clocks a year ahead for three seconds. Unless the validators were told of log time, a new payment failed after the correction. With a retention, a settled one was also "too old to say".

## Cause

Log time cannot go back, and validators told providers their own clocks. Pruning went by log time.

## Fix

Every site goes by log time while that is ahead, and pruning counts only measured time. See [the design](../clocks-ahead.md).

## Tests

`TestPaymentsGoOnOnceClocksThatWereFarAheadAreCorrected` and the other stories of its file, with four planted bugs, and `TestARequestLastsAsLongAsItShouldWhileTheClustersTimeIsAhead`.

## Cost

The cluster's time stays ahead for ten times as long as the error. The design lists what that costs.

## Attack

No second tester has attacked the fix.
