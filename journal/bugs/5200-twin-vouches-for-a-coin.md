# 5200. A twin says that it has taken a receipt, with no turn

Mended. 2027-01-10. Found by [a second reading](../turns-second-reading.md), and separately by the author of delivery.

## How it showed

An old copy that ran beside the latest, and could not reach its turn, was given a receipt that was no sale: the wrong amount for a request. It kept the coin, and answered "taken", as it did to a repeat.
The payer's bank then forgot the receipt, so the latest copy never had the coin.

## Cause

Only a sale had to win its turn. Any other coin tried for one, and went on without.

## Fix

`vouchFor` wins a turn for every coin that has had none, before the payer is told.

## Tests

`TestATwinThatHasWonNoTurnTakesNoDeliveryThoughItIsNoSale`, `TestAnOldCopyVouchesForNoDeliveredCoin`.
