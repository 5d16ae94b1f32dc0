# 591. A holder that is revoked by serial during a rotation can still call, and nothing says so

Mended. 2027-01-08.

## How it showed

The command said "Revoked the credential", and the holder's other one went on working. It was never released.

## Cause

Between `reissue` and `finish`, each holder has two. Revoking just one is intended, as the way to go on without a slow caller.

## Fix

The command names the holder's other credentials.

## Tests

`TestARotationGetsOverItsOperatorsSlips`.

## Cost

None.

## Attack

Nobody has attacked the fix yet.
