# 213. The wallet pays to a key that cannot exist, and to the issuer's address

Mended. 2027-01-08.

## How it showed

A payment to an address whose key is no point of the curve was confirmed, and lost for good. One to the address that `Info` gives for the issuer was confirmed too, and no command could receive or spend it.

## Cause

Validators do not decode an output's keys, which would slow every payment. The wallet checked only the address's checksum.

## Fix

`checkPayable` refuses both, for payments, requests, refunds and mints, and for a mint's order that has not been sent. It also refuses keys of small or mixed order, which no private key gives.
A payment that is saved already is still finished and reported.

## Tests

`TestNothingIsPaidWhereItCannotBeSpent` and `TestTheWalletsCommandsForgiveTheirUsersSlips`. The planted bug is `wallet-pays-an-impossible-key`.

## Cost

The wallet does one scalar multiplication for each key of a payee, outside its transaction.

## Attack

Nobody but its author has tried the fix yet.
