# 1461. Four fresh bundles of `init`, or five old ones, found a second ledger

Mended. 2027-01-09. What [1040](1040-kept-bundles-found-a-second-ledger.md) left of K10 and K13. A second reader named the first cure.

## How it showed

In a test, four sites were installed twice within a day, while the fifth was away. Five sites' kept bundles founded a ledger at any age.

## Cause

Any fresh bundle made do with three peers, though only a restore is promised that. And four peers sufficed for ever.

## Fix

A bundle of `init` always needs all four peers, or three that vote. One that is over 30 days old needs three that vote, so it can join a ledger and never found one.

## Tests

`TestFourFreshBundlesOfInitFoundNothing` and `TestFiveBundlesOfLastYearFoundNothingButJoinALedgerThatRuns`.

## Cost

A new cluster waits for its fifth site. An installation that takes over 30 days must begin again. That length is a guess at the slowest one.

## What that left

Five bundles within 30 days, five of an earlier release, which have no date, and four of a restore within a day. In each case the hosts have the bytes, the messages and a possible time of a first start.

## The cure

2027-01-10. A founder now also needs [a licence](../founding-once.md#the-licence), which `offline/` gives once.
The tests are `TestFreshBundlesThatAreInstalledTwiceFoundOneLedger`, `TestAReplicaWithNoLicenceOnlyJoinsThreeThatVote`, and those of `ops/licence`.
By hand, 25 real processes were licensed in half a second, and then all installed again from kept directories. Every replica was refused, and the status named the cause.

A trial needs no licence, and an `offline/` that has gone back gives another. The ages of bundles still guard both.

## Attack

A second reader's report: "Read in part, and not run. No flaw was seen." Nobody has attacked the licence yet.
