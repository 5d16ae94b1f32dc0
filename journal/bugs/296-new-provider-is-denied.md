# 296. A provider is denied just after its credential is issued

Mended. 2027-01-08.

## How it showed

A script that issued a credential and used it at once was told that it is "revoked or not listed here". A client gives up when three sites say so.

## Cause

The command returned once the map had the credential. Validators fetch the map every half second, and applied it up to a tenth of a second later.

## Fix

The command waits for every validator that answers. A validator applies its newest map before it judges a new connection.

## Tests

`TestAProvidersCredentialWorksAsSoonAsItIsIssued`.

## Cost

The command takes up to half a second longer, or two seconds while a validator is silent.

## Attack

Nobody has attacked the fix yet.
