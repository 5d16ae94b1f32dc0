# 1094. A redeem whose file was never written holds its coins

Open. 2027-01-09. It is K110, which is what [bug 193](193-unwritable-order-holds-a-coin.md) left.

## How it shows

The wallet holds a redeem's coins before the command writes its file. If that write fails, as on a full disk, a later order that finds no free coin may take a sound order's, and make that void. No money is lost.
`TestARedeemThatWasNeverSavedMakesNoOtherVoid` shows it. A repeat under the same idempotency key returns the first order, and so avoids it.

## Why it is open

No cure was built. The wallet and its service need a call that gives an order up.
