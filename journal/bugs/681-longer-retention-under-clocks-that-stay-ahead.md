# 681. A longer retention is ignored while every clock is ahead

Mended. 2027-01-08. It was never released.

## How it showed

It was the known cost of [bug 293](293-longer-retention-ignored-after-a-leap.md). A time server puts all clocks a year ahead, and the operator doubles the retention before correcting it. Outcomes were still deleted at the end of the old period.

## Cause

The log kept only the horizon, which moved by measured time. The period held it back only through log time and the leader's clock, and both were a year ahead.

## Fix

The log now keeps the measured time itself, and the horizon is that less the period. So a longer period stops the horizon for as long as it has added, through any change of leader.
We first thought of having the map count that time down, as it does for a cut. That would keep a job open for months.

The test is `TestALongerRetentionHoldsWhileEveryClockIsAhead`.

## Cost

One byte in each entry of level 1, and five in one entry a second if there is a retention. Before `upgrade finalise` the log lacks the field, and a new leader forgets what is left of the stop.
