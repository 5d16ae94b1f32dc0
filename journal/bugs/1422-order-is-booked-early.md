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

## What the next level must carry

Nothing is built. A home must keep the log time of the Decide that confirms an order, beside the order, in its checkpoint and digest, and for as long as the outcome. Transfers need none, so sealed outcomes keep their size.
The answer about an order then has that time, as a new field that two sites must agree on, and the wallet books by it even if it saw the order settle, so that all wallets give one report.
A restore takes the time from the log, and gives an order that it redoes on a claim none. For those, and for orders from before the level, the wallet keeps today's rule, and `report` should name the ones whose window spans midnight.

## Attack

Nobody has attacked the fix yet.
