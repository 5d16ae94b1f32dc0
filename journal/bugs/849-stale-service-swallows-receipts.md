# 849. A stale service takes receipts that its latest copy never gets

Mended. 2027-01-09. Found by a test of the clients.

## How it showed

A bank served an old copy by mistake, and went back to the latest, as the manual says. A receipt that was posted meanwhile had got 200, so the shop never had its coin.

## Cause

The answer said only that some copy had the coin.

## Fix

A stale wallet keeps the coin, but answers 503 until it is accepted.

## Tests

`TestAStaleWalletHasAReceiptPostedAgain`.

## Cost

Payers go on posting until then.

## Attack

A second tester ran the first script again, and it held.
