# 214. A mistyped serial is reported as revoked

Mended. 2027-01-08.

## How it showed

With one digit missing, `kestrel credential revoke --serial` said "Revoked.", and the operator's credential went on changing the map.

## Cause

The map listed no auditor or operator, so any number passed for a serial.

## Fix

[The map lists them](../credentials.md), and the command refuses a serial that it cannot tie to a holder. It names whom it has revoked.

## Tests

`TestAMistypedNameOrNumberChangesNothingAndSaysWhy` and `TestACredentialThatTheMapDoesNotListWorksAndCanBeRevoked`.

## Cost

A credential of the first release whose file is not in `credentials/` needs `--certificate` or `--unlisted`.

## Attack

Nobody has attacked the fix yet.
