# 839. `issuer recover` fails once the lineage is long

Mended. 2027-01-09. X28, found by an outside test of retail payments and the issuer.

## How it showed

With five coordinators and 227 keys, the answer had 1,162,160 bytes, and clients read 1 MiB.

## Cause

Each of four authorities for each coordinator came with its whole lineage, and the validator knew of no limit.

## Fix

Both sides use `api.MaxResponseBytes`. If not all fit, the validator looks their coins up, and leaves out the spent ones. Raising the limit would not have helped released clients.

## Tests

`TestTheUnspentAuthorityFitsInWhatAReleasedClientReads`.

## Cost

One look-up, for a long answer.

## Attack

A second tester ran the first script again, and it held.
