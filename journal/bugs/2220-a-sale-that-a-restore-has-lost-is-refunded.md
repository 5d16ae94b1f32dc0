# 2220. A sale that a restore has lost is refunded

Mended. 2027-01-09. An outside test of restores found it on real processes. The merchant lost the refund.

## How it showed

After a restore and before `wallet recheck`, `wallet refund-sale` paid back a sale whose payment the restore had lost. The payer then had the price twice. `wallet refund` did the same for a coin that had not paid its request, and the service's `Refund` makes the same two calls.

## Cause

A refund went by the wallet's own books, and is paid with any of its coins. Only if it happened to choose the lost coin did the cluster reject it.

## Fix

Before a new refund of either kind, the wallet asks two sites about the payment that it would pay back (`wallet/refund.go`). It refuses one that is lost, without using up the key. One that is too old to say stands, since a restored cluster prunes nothing until all have rechecked. A repeat asks nothing.

For a receipt that an earlier release took, the wallet lacks the digest. It asks about the expiry, and rechecks from then on if a restore may have lost payments of that time.

Rechecking before every refund was the other choice. It reads every later coin and payment, and would change the books when the caller has not asked for that.

## Cost

A new refund takes one more question, and a search of the wallet's coins from the time of the request. While the cluster cannot answer, it fails with "try again", where it used to be saved as pending.

## What it does not cover

The answer is about the ledger at the time of the question. The outside test, run again, had its three refunds of lost sales refused, and showed one case of what follows. A restore can still lose a sale and keep its earlier refund, if the merchant's provider gives claims and the payer's does not, as it can any two payments that share no coin. The same goes for a call that has had its answer and then waits for coins through a whole restore. `recheck` lists the sale in both cases.

## Tests

`TestNothingIsRefundedOfAPaymentThatARestoreHasLost`, `TestASaleOfAnEarlierReleaseIsRefundedAfterARestoreOnlyIfItStands` and `TestARefundNeedsAnAnswerAboutItsSaleButARepeatDoesNot` fail without the fix.

## The attack

It found only 2300. On real processes, sound refunds were paid for sales that 1bac1a95 took, that a restore kept or redid, and whose outcomes were pruned, before and after a restore. Lost ones were refused. Forty calls at once through the service, under one key or many, paid neither twice nor too much. With three sites down, a new refund gave 503 or exit 4 (exit 1 with no key and no service) and paid nothing, and the service answered a repeat at once.
Archived outcomes were only read: while the archive that has a sale's outcome cannot be reached, its refund gets "try again". A phone's owner can make no requests, and so has no sales to refund.
