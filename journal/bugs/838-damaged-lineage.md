# 838. A damaged copy of an order makes the sound copy fail too

Mended. 2027-01-09. X27, found by an outside test of retail payments and the issuer.

## How it showed

With one bit changed in a signature of its lineage, an order was saved as pending and called invalid. The sound file then got the same answer.

## Cause

No id covers those signatures, and reading an order did not check them.

## Fix

Every order that comes from a file or a call is checked. Those in a store are not, so a store that already has a damaged one still opens.

## Tests

`TestNoByteOfASignedOrderCanChangeUnnoticed`.

## Cost

Reading an order checks up to a thousand more signatures.

## Attack

A second tester ran the first script again, and it held.
