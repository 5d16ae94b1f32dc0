# 1800. Last month's list ends one that an earlier release began

Mended. 2027-01-09. An outside test of the clients found it.

## How it showed

1bac1a95 began February's payroll and was interrupted. This release took January's payments for its unpaid lines, and refused to finish it.

## Cause

The earlier release numbers no list, so its lists counted as older than all others.

## Fix

If either of two lists has no number, the times at which they began give their order.

## Tests

`TestLastMonthsListDoesNotEndOneThatAnEarlierReleaseBegan`.

## Cost

None. Of two that began in the same second, the numbered one still counts as later, which pays nothing twice.

## Attack

Reading found nothing, and both cases hold on real processes with 1bac1a95.
