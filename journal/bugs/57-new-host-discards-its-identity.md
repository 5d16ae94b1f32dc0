# 57. A moving replica's new host discards an identity that its group needs

Mended. 2027-01-05.

## How it showed

In the third outside trials, a new host had the vote and the last copy of some entries. Five seconds of read errors made it start again under a new identity.

## Cause

Peers send no heartbeats to a new host that they do not hear, and it can send none without an identity. It could not learn whether it could be spared, and so did not wait.

## Fix

The exception is deleted. Such a host sends a `Hail`, which asks for heartbeats, and waits like any other replica.

## Tests

`TestANewHostThatHasTheVoteOutlastsAPassingReadError`, which is the case as it first showed, and `TestANewHostGivesUpItsIdentityOnlyIfItCanBeSpared`, which fails with the planted bug `new-host-gives-up-its-identity-at-once`.

## Cost

There is one new message. A new host that is damaged delays its move until three other sites vote.

## Attack

A second reader ran 1,400 fresh seeds of `TestRandomFaultsLeaveTwoWitnesses`, and 900 with more harms, among them lost manifests. In half of them a replica moves. None lost an entry or stalled.
