# 1427. An old copy calls paid keys unpaid, in four more ways

Mended. 2027-01-09. An outside test of the clients found it.

## How it showed

`refund-sale` exited with 1 for a sale that the copy lacked. `Cancel` called a second try rejected. The service gave 404 for a lost owner's key, and no progress for a list that it had only begun.

## Cause

Each took an absence for a fact, without looking for marks or asking whether history was lost.

## Fix

Each now does both, and gives `ErrMaybePaid` or `data_loss`.

## Tests

`TestAnOldCopyThatLacksASaleDoesNotCallItsRefundUnpaid`, `TestCancellingAnOldCopysSecondTryDoesNotCallItsKeyUnpaid`, `TestAnOldCopysServiceCallsNoLostOwnersKeyOrHalfKnownListUnpaid`.

## Cost

In a store that has lost history, a mistyped owner gives `data_loss` unless the key is dated later. `GetListProgress` waits for the first look.

## Attack

A second reader's report: "Reran the finder's scripts, which hold."
