# 1422. An order is booked before it was sent

Mended in part. 2027-01-09. Listed as K32, by a review of the known issues.

## How it showed

An order that was saved before midnight, and sent after it, counted on the day before.

## Cause

Its time was that of its first saving, moved only into the window of the copy that settled.

## Fix

The wallet books it when it sees it settle. For an order that it did not send, it knows only the copy's expiry: the cluster keeps no time with an outcome.

## Tests

`TestNoOrderIsBookedBeforeItWasSent`. `TestAnOrderThatAnotherWalletSubmittedIsBookedWhenItSettled` shows what is left, and fails.

## Cost

None.

## Attack

Nobody has attacked the fix yet.
