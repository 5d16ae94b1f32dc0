# 1047. The plan does not ask for a revoked provider's claims

Mended. 2027-01-09. A lead from an outside test of the operator's tools.

## How it showed

In a test, a provider whose last credential had been revoked was not listed as silent. Its last confirmed payments would be lost with no warning.

## Cause

Having no credential now was taken for having paid nothing lately.

## Fix

The plan lists it, with a note, and the manual says how it gets a credential with which to sign. A revoked one still signs nothing, since a thief may have it.

## Tests

`TestThePlanNamesARevokedProviderThatHasSentNoClaims`.

## Cost

The map does not date a revocation, so providers that left long ago are listed too.

## Attack

A tester noted that with no cluster `credential issue` says to destroy the new file. The manual now says to sign the claims first.
