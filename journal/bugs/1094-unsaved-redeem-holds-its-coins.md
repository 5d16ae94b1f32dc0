# 1094. A redeem whose file was never written holds its coins

Mended in part. 2027-01-09. It is K110, which is what [bug 193](193-unwritable-order-holds-a-coin.md) left.

## How it shows

The wallet holds a redeem's coins before the command writes its file. If that write fails, as on a full disk, a later order that finds no free coin may take a sound order's, and make that void. No money is lost.
`TestARedeemThatWasNeverSavedMakesNoOtherVoid` shows it. A repeat under the same idempotency key returns the first order, and so avoids it.

## Fix

If `Order.Save` fails for a redeem that was just prepared with no key, it has the wallet free the coins, also through a service. A later try holds them again first.

## Tests

The test above, and `TestAServedWalletHoldsARedeemsCoinsOnlyWhileItMayHaveAFile`.

## Cost

One field in the commands' call `Maintain`. The coins stay held if the wallet's own disk is full too, or if the command is killed before it writes.

## Attack

A second reader's report: "Only read; found nothing."

## What is left

To the wallet, a command that was killed before it wrote is a Go program that keeps its order in memory, whose coins are promised to be left alone. `TestARedeemThatWasKilledBeforeItsFileMakesNoOtherVoid` fails.
The command could write its file before the wallet holds the coins, but a kill would then leave a sound order with no hold.
