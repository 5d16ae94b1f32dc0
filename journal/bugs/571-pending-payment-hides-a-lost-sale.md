# 571. A pending payment hid a lost sale from the recheck

Fixed. 2027-01-08. Found by [the review of the restore](../restore-attack.md).

## How it showed

An absent coin was taken to be spent by any payment of the wallet's that was undecided. So `recheck` listed no loss, and the request stayed paid.
If that payment was a redeem, its rejection then made every owner in the file stale.

## Fix

`Recheck` first finishes the pending payments that hold an absent coin, and fails if it cannot. A payment that is being rejected no longer counts as its inputs' spender.

## Tests

`TestALostSaleIsListedThoughAPendingPaymentHoldsItsCoin`.
