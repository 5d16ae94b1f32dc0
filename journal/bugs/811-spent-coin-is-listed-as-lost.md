# 811. A recheck lists a good sale as lost

Mended in part. 2027-01-09. Listed as K18. An outside test of restores found it.

## How it showed

An old copy of a wallet listed a sale whose coin another copy had spent.

## Cause

It took the coin's absence for the payment's loss.

## Fix

The wallet keeps each receipt's digest, and asks about its payment.

## Tests

`TestRecheckTakesNoSpentCoinForALostOne`.

## Cost

76 bytes for each coin received. Coins that an earlier release took are judged as before, which matters only if a restore loses the minutes of the upgrade.

## A second fix

A coin that an earlier release took has no digest, and a payment's id does not give one, so the cluster cannot be asked. If another copy or a phone may have spent it, `recheck` now calls it doubtful,
and it first looks for marks (`TestRecheckOnlyDoubtsASaleOfAnEarlierReleaseThatALaterCopyMayHaveSpent`). Its request is still marked as unpaid.

## A third fix

The receipt has the digest. Showing it again now saves that, and undoes the doubt if the payment stands. Before, the wallet answered that the payment was lost (`TestItsReceiptEndsTheDoubtOverASaleOfAnEarlierRelease`).
Until then the store and all the cluster's answers are those of a lost sale, whose request must be marked as unpaid (`TestRecheckLeavesAGoodSaleOfAnEarlierReleasePaid` fails).
