# 2162. `wallet revoke` through a service does not say that the cluster was not told

Mended. 2027-01-09. An outside test of the clients found it.

## How it showed

With no validator answering, the command printed only "Revoked", though an old copy would still have taken the token.

## Cause

The service dropped the error of the revocation's mark, and the command asked only a store that it had opened itself.

## Fix

The command asks the service too, with the new `Maintain` job `marks`. In an outage that takes up to five seconds more.

## Test

`TestAServedStoreSaysThatTheClusterHasNotBeenToldOfARevocation`.

## Attack

The change was only read.
