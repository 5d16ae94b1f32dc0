# 7052. A payment that leaves a lost site follows its question

Mended. 2027-01-10. It cost time, and never a right answer.

## How it showed

After `two-sites`, a few hundred payments from the lost sites' providers ended 0.1 to 0.4 s after all others. On a hundred machines a like group took 1.9 to 2.06 s, where the rest took 1.6. That run has no trace.

## Cause

The client moved a payment to the site that had its question, and so asked a second site. The coordinator held only the first question, and answered the second through the log, often with "undecided".
The client then asked a third time, after the payment's own answer, and that went through the log too.

## Fix

A moved payment avoids the site that has its question, if another will take it (`TestAPaymentThatLeavesALostSiteAvoidsTheOneThatHasItsQuestion`). [The figures](../failover-tail.md) show no gain on a quiet host, where this group is seldom the last.
