# 48. A salvage pays refunds and requests twice, forgets refunds, and drops coins

Mended. 2027-01-05.

## How it showed

The third outside trials wiped each page of a store and of a mirror in turn, and followed the guide. Refunds were paid twice, 17 of 20 requests were paid
again though their payments were still listed, refunds vanished, and the authority coin was lost. With no damage at all, a salvage dropped the coin of a pending cancellation.

## Cause

A salvage rebuilt the coins, and believed the other tables as it found them. Any of their rows may be missing, or be an older version of itself.

## Fix

- A payment now records the key of the request's or refund's row that names it, and which try it is. A salvage makes that row name the latest try.
  A request whose row names a lost payment is refused.
- Entries, refunds and requests are rebuilt from one another. The coin that paid a request is known by the request, even if its entry is lost.
- Every refund that is not known to be paid becomes doubtful, and old receipts sell nothing: see [bug 47](47-stale-wallet-sells-twice.md).
- A payment that is found pending may have been rejected long ago, and its coins used again. So a salvage makes *rivals* of the payments that share a coin,
  as [a cancellation does](49-wallet-misreports-payments.md). Only the last of them to be rejected gives the coin back.
- Submitting an order again recovers the authority coin: see [bug 46](46-redeem-loses-its-change.md).

A first prototype copied the whole row into the payment. A second reader found that with two lost rows it sold again, and rebuilt a paid refund as owed.

## Tests

The first cases are `TestSalvageForgetsNoRefund`, `TestSalvageMakesNoRefundOwedThatWasPaidOrNeverDue`, `TestSalvagedWalletDoesNotPayARequestWhosePaymentItStillHas`,
`TestSalvagedWalletRecoversTheAuthorityCoinFromTheLastOrder` and `TestSalvageKeepsTheCoinsOfAPendingCancellation`. The prototype's flaws have
`TestSalvagedWalletDoesNotSellAgainWhatItListsAsPaid` and `TestSalvageDoesNotMakeUpARefundThatMayHaveBeenPaid`.

`TestRandomHistories` and `TestManyRandomHistories` run 600 histories of 60 steps, each fixed by its seed. They mix payments, requests, refunds, orders,
cancellations, late and lost answers, pruning and steps of the clock. Three in four also salvage, with a third of the rows lost or out of date. They never
lose a payment together with the row that names it, since nothing could then tell that it was made. The planted bug is `wallet-salvage-forgets-what-was-paid`.

## Cost

New stores are of version 5, which adds optional fields to some rows. A store of version 4 opens as it is (`TestStoreOfVersionFourGoesOn`). It keeps that number until
its passphrase is changed, but gains the fields, so do not go back to an older program with it.

A payment that version 4 saved does not say what it was for. If no row names it after a salvage, `PayRequest` refuses every unpaid request for its address and amount
(`TestSalvagedStoreOfVersionFourPaysNothingAgain`). Those must be paid by address.

## Attack

A second reader tried, by reading, each way in which the row of a request or a refund, its payments and its coin's entry can be lost or out of date together,
also for payments that version 4 saved, and for rivals that share only some coins. Each case either pays once or refuses.

Another reader ran 4,200 histories of `TestRandomHistoriesWithOverlappingCalls` in which the wallet may be salvaged, with calls that overlap and with small coins. Nothing was paid twice, and no coin was lost whose payment survived.
