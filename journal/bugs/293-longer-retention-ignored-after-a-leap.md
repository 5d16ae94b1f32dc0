# 293. A longer retention is ignored while log time is ahead

Mended. 2027-01-08.

## How it showed

A review read it, and a story showed it. Clocks leap a year and are corrected. The operator then doubles the retention, and an outcome is still deleted at the end of the old period. It was never released.

## Cause

The horizon moved by measured time, and only log time less the period held it back. Log time was a year ahead, so the period had no part in it.

## Fix

The leader's own clock must also find an outcome old enough. A clock that is behind only holds the horizon still.

## Tests

`TestALongerRetentionHoldsWhileLogTimeIsAhead`, and the planted bug `longer-retention-is-ignored-while-log-time-is-ahead`.

## Cost

Outcomes are kept longer by any time in which the leader's clock is far behind. While log time and the leader's clock are both ahead, the old period could still apply, until [bug 681](681-longer-retention-under-clocks-that-stay-ahead.md) was mended.

## Attack

Nobody has attacked the fix yet.
