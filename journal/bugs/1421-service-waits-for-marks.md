# 1421. The service's payments take over two seconds at its start, or as two sites vanish

Mended in part. 2027-01-09. Listed as K101. The benchmark of the service showed more.

## How it showed

At 300 payments a second, 14 calls of each run took up to 5.5 s.

## Cause

The first 16 calls, and one in each 30 s, queued for a look and for a mark each, and only then sent their payments.

## Fix

Calls share a mark, and a busy store sends payments beside it. [The entry on marks](../wallet-marks.md#a-mark-for-every-change) has the figures.
A payment that must wait for another's change can still pass two seconds. The 3.3 s that K101 names were at thousands a second on eight cores, which we have not repeated.

## Tests

`TestMarksDoNotHoldUpABusyStoresPayments`.

## Cost

A busy store that is lost after a payment has left, and before its mark has, leaves no trace of that payment.

## Attack

A second tester saw that one caller with a short deadline made the marks count as failing, so that sales did not wait for theirs. It no longer does (`TestOneImpatientCallerDoesNotStopTheMarks`).

## A later run

At 300 a second over the reference network, on three cores, 2 of 6,000 payments took over 2 s as two sites vanished, and at most 2.07 s. Both had waited for another's change. The rest took at most 1.44 s if they had not.

## The expected failure

`TestAPaymentThatWaitsForAnothersChangeSettlesInTwoSeconds`. No test on a fake clock can show the service's rate.
