# 193. A redeem whose order cannot be written holds a coin

Mended. 2027-01-06.

## How it showed

A tester of the wallet found this case of [bug 178](178-orders-made-void-without-need.md), in three runs of three. A redeem failed because its order's directory could not be written, but it held a coin.
The next order then shared an earlier one's coin, and was refused. A name of 250 bytes did the same. No money was lost.

## Cause

The command checked only that the directory exists.

## Fix

Before it opens the wallet, the command makes and removes a temporary file there, named as `Order.Save` will name its own.

## Tests

`TestRedeemTriesToWriteBeforeItOpensTheWallet` fails without the fix.

## Cost

A kill at that moment may leave an empty temporary file. An order whose write fails later, as on a full disk, still holds its coins until it expires.

## Attack

A third tester gave `redeem` six names that cannot be used, on the real program: a missing directory, a dangling link, a name that ends in a slash, a file as the directory, a directory that cannot be written, and a name of 250 bytes.
Each was refused, and the orders before and after it both settled. A name with `*` in it and a path with `..` worked, and no temporary file was left.
