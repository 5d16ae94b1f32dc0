# 2161. A payment that waits for its device leaves marks without end

Mended. 2027-01-09. An outside test of the clients found it.

## How it showed

While a keyed payment waited for a phone, an idle service left five marks a second, and its mirror grew by 24 KB in 20 s. An order that `issuer expect` keeps pending did the same.

## Cause

`Resume`, which `Maintain` calls, marked every pending payment that had a key, though it neither sent nor reported these.

## Fix

`Resume` leaves no mark for a payment that cannot be sent yet. The call that reports it does, and so does the one that sends it. There is no cost.

## Tests

`TestAPaymentThatWaitsForItsDeviceLeavesNoMoreMarks`, `TestAnOrderThatWaitsForAnotherIssuerLeavesNoMoreMarks`. Both fail without the fix, with 10 and 12 needless marks. In the finder's script the mirror now does not grow.

## Attack

It had no attack of its own. Two services under faults, with payments that waited for devices, kept exact books.
