# 178. A failed redeem, or a payment that needs one order's coin, makes another order void

Mended. 2027-01-06.

## How it showed

A tester of the wallet found two more cases of [bug 168](168-merge-voids-an-order.md), each in three runs of three. No money was lost.
A `kestrel redeem` that was refused, because its order's file existed, still held a coin. The next order then found no free coin, and shared the first one's.
And a wallet with coins of 1,000, 1,000 and 300, and an order for each 1,000, paid 1,100 with both of the large coins.

## Cause

The command looked at the file's name only after it had prepared the order. When the free coins were not enough, `fund` forgot them, and chose among all the coins afresh.

## Fix

The command checks the name and its directory before it opens the wallet. `fund` keeps the free coins, and takes held ones only for the rest, unless that would be too many for one payment.

An order that is prepared and then lost, as to a full disk, still holds its coins until it expires, like one that is thrown away. A later order may take those coins, or another order's, if no others are enough.

## Tests

`TestRedeemLooksAtItsOrdersNameBeforeItOpensTheWallet` and `TestAPaymentThatNeedsOneOrdersCoinSparesAnothers` fail without the fix. In the tester's steps, both orders of the first case are now confirmed, and one of the second.

## Cost

A payment that needs an order's coin also spends all the free ones, so it may be larger than before.

## Attack

A second tester held two coins of 1,000 for two orders, beside free coins of 200 and 100, and paid 300, 301, 1,300, 1,301 and 2,300. Each payment made void only as many orders as it had to.
A redeem whose order was named by a dangling link, or in a missing directory, or under a plain file, held no coin.

The tester found that a redeem still held a coin if its order's directory could not be written, in three runs of three, and in one run with a name of 250 bytes. The next order then shared the first one's coin, and was refused. No money was lost.
That is mended as [bug 193](193-unwritable-order-holds-a-coin.md).
