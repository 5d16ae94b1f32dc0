# 582. `authority reissue` can let a revoked provider in again

Mended. 2027-01-08.

## How it showed

The command is interrupted, a provider is revoked, and the command is run again. The provider then had a new credential that worked, and the operator was told to hand it over. It was never released.

## Cause

The second run had the map list every credential that the first had written.

## Fix

One that the map does not list is kept only if its holder is still owed one.

## Tests

`TestARotationGetsOverItsOperatorsSlips`.

## Cost

None.

## Attack

Nobody has attacked the fix yet.
