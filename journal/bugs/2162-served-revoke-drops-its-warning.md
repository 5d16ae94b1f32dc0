# 2162. `wallet revoke` through a service does not say that the cluster was not told

Mended. 2027-01-09. An outside test of the clients found it.

## How it showed

With no validator answering, the command printed only "Revoked", though an old copy would still have taken the token.

## Cause

The service dropped the error of the revocation's mark, and the command asked only a store that it had opened itself.

## Fix

The command asks the service too, with the new `Maintain` job `marks`. In an outage that takes up to five seconds more.

## Tests

`TestAServedStoreSaysThatTheClusterHasNotBeenToldOfARevocation` fails if the service lacks the job, or drops its error. It does not run the command, so a second reader added
`TestRevokeThroughAServiceSaysThatTheClusterHasNotBeenTold`, which fails if the command does not ask the service.

## Attack

The change was only read.
