# 235. The final reads of a history could pay a lost payment again, and so hide its loss

Fixed, in the tests' workload. 2027-01-08.

## How it showed

To see the history's checker fail, we took every disk of a simulated cluster back to before a confirmed payment. The simulator's checks of the logs raised the alarm. The history's checker found nothing.

## Cause

The final reads send some old payments again, 40 in the simulator, and looked coins up only afterwards. A lost payment that had not expired was confirmed a second time, and every coin was then where it should be.
A short run has few more payments than that. A long run of the chaos test has far more, so there the gap was small.

## Fix

The final reads look up those payments' coins before the repeat, as well as after it.

## Tests

`TestTheCheckersCatchALossThatLeavesTheAuditBalanced` fails without the fix.

## Cost

A few more look-ups at the end of a run.
