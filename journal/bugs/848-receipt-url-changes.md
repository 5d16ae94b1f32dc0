# 848. `Pay` says "delivering" for a new `receiptUrl`, and never posts there

Mended. 2027-01-09. Found by a test of the clients.

## How it showed

A payee moved while its receipt waited, and renewed its request. The payer's repeat was confirmed and delivering, but the shop got nothing.

## Cause

A payment had one delivery, whose address never changed.

## Fix

A repeat sends a waiting receipt to its own address, at once.

## Tests

`TestAWaitingReceiptGoesToTheAddressOfARenewedRequest`.

## Cost

None. A receipt that has been taken is not posted again.

## Attack

A second tester ran the first script again, and it held.
