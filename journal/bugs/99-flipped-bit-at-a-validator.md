# 99. A flipped bit at a validator loses a coin

Open. 2027-01-05.

## How it showed

[The design of the guards](../two-witnesses.md#what-is-left-1) admits it, and a test now shows it: the payment is confirmed, and its payee cannot spend the coin.

## Cause

Only one validator sees a payment. It hands on the hashes of the coins, and nothing guards those while they wait there. Pointers, and the lengths of slices, are not guarded at any node.

## Fix

None was tried. A checksum from the hashing to the encoding would cover the wait. A flip between the check of the signatures and the hashing would still pass,
unless a second site checked each payment.

## What a user would see, and what to do

An audit that does not balance, and a confirmed payment whose output is absent. Use ECC memory on every host, those of the validators included.

## Tests

`TestAFlippedBitAtAValidatorLosesNoCoin` is expected to fail.

## Attack

Not yet made.
