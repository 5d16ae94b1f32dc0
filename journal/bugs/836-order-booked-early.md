# 836. An order is booked at its first submission

Mended. 2027-01-09. X15, found by an outside test of retail payments and the issuer.

## How it showed

An order that was pending overnight changed the closed day's supply.

## Cause

The book took the time at which the order was saved, and corrected it only if that was too late.

## Fix

The time is kept within the admission window of the copy that was confirmed.

## Tests

`TestAnOrderThatWasLongPendingIsBookedWhenItSettled`.

## Cost

None. The time is still right only to within that window.

## Attack

A second tester ran the first script again, and it held.
