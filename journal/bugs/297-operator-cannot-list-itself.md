# 297. An operator cannot list its own credential

Mended. 2027-01-08.

## How it showed

After an upgrade, `kestrel credential add credentials/operator-default.pem` was refused, with advice on how to revoke it. It was never released.

## Cause

The guard against revoking the credential in use also applied to listing it.

## Fix

It no longer does.

## Tests

`TestAnOperatorCanListItsOwnCredentialButNotRevokeIt`.

## Cost

None.

## Attack

Nobody has attacked the fix yet.
