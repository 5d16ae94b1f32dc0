# 134. The wallet prepares a redeem that is always invalid, and cannot cancel it

Mended. 2027-01-06.

## How it showed

A tester of the clients found it. A merchant with 1,100 sales redeemed an amount that took 1,024 of their coins. The key holders signed the order, and the cluster called it too large.
It stayed pending, `kestrel wallet cancel` refused it, and its coins stayed reserved until the order's last copy expired, which takes a day by default.

## Cause

There were two. Each sale's coin has a key of its own, so 1,024 coins need all of the 1,024 signatures that a payment may have, and the issuer's come on top.
And `Cancel` refused every order, although the guide says that a pending payment can be cancelled.

## Fix

A redeem takes one coin fewer for each of the issuer's keys. For an amount that needs more, the wallet merges coins first, as it does for a transfer.

`Cancel` now takes a redeem too. Every copy of an order spends the same coins, so paying them to the wallet itself makes all the copies fail, unless one has settled first.
That also frees the coins of an order that was prepared before this fix. A pending mint reserves no coins, and still cannot be cancelled.

## Tests

`TestRedeemOfManySalesLeavesRoomForTheIssuersSignatures` and `TestPendingRedeemIsCancelledUnlessItHasSettled` each fail without their half of the fix.
In the tester's steps the redeem is now confirmed.

## Cost

A redeem that needs nearly 1,024 coins now waits for a merge, even if they all have one key. No format changes.

## Attack

A second reader found that the merge before a large redeem could void another order. That was so before, from a few more coins, and is [bug 168](168-merge-voids-an-order.md).
