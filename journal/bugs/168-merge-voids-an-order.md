# 168. The merge before a large payment spends the coins of a prepared order

Mended. 2027-01-06.

## How it showed

A second reader of [bug 134](134-redeem-with-too-many-signatures.md) found it. A shop with 1,700 sales prepared a redeem of 100 of them, and then one of 1,022.
The second merged the first's coins, although the others were enough, so the first order was void. No money was lost.

## Cause

When the free coins that fit in one payment were not enough, the wallet took it that all the free coins were not. It then merged the largest coins, whether an order held them or not.

## Fix

The wallet merges the free coins first. It turns to an order's coins only when all the free ones fit in one payment, and are still not enough.

## Tests

`TestAPaymentThatMergesSparesAPreparedOrder` fails without the fix. In the reader's steps both redeems are now confirmed.

## Cost

A payment that does need an order's coins may wait for merges of small ones that it could have done without.

## Attack

Another reader found that payments which were made at the same time still voided an order. A shop had coins of 1,000 and 50,000, and an order for the first.
One payment of 100 took the large coin, and the next took the order's, because the wallet waited for change only if all its coins together were not enough.

It now also waits if the free coins and the change of payments in flight are enough. `TestAPaymentWaitsForChangeRatherThanSpendAPreparedOrdersCoin` fails without that, and in the reader's steps three orders of three are now confirmed.
The cost is that such a payment waits as long as the one before it does. The change of a pending payment that no call is sending is not waited for. Nobody has attacked this last change yet.
