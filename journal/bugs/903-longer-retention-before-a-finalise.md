# 903. A longer retention is ignored before, and across, a finalise

Mended. 2027-01-09. K25 in the list of 1bac1a95.

## How it showed

It was the known cost of [bug 681](681-longer-retention-under-clocks-that-stay-ahead.md). At level 0, with every clock ahead, a new leader deleted outcomes by the old period just after it was lengthened.

## Cause

A log of level 0 has the horizon, and not the time that leaders have measured. A new leader guessed that time as the horizon plus the period, and took the new period for the one that had made the horizon.

## Fix

The guess is deleted. A leader that finds no measured time counts from the retention's start. The test is `TestALongerRetentionHoldsBeforeAndAcrossAFinalise`.

The review suggested pruning nothing at level 0. That would have left the guess to the first leader after `upgrade finalise`, on a horizon that 1bac1a95 had moved.

## Cost

Outcomes are kept longer, by the time between the retention's start, or [the oldest outcome](1302-young-coordinator-outlasts-the-retention.md) if that is later, and the last change of leader at level 0.

## Attack

A second reader read it and ran its planted bugs, and found nothing. It was not tried on real processes.
