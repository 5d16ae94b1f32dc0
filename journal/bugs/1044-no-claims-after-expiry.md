# 1044. Nobody can sign claims once the authority has expired

Mended. 2027-01-09. Found by an outside test of the operator's tools.

## How it showed

Three sites were lost, and the authority expired. `wallet claims` and `restore retire` refused their credentials, and there was no cluster to issue others.

## Cause

Both loaded a credential as for a connection, though the reader of their files ignores expiry.

## Fix

They take an expired credential, if the authority issued it.

## Tests

`TestClaimsAndRecordsAreSignedAfterTheAuthorityHasExpired`.

## Cost

None.

## Attack

A tester wrote claims and restored after expiry on real processes. None of 3,869 payments changed.
