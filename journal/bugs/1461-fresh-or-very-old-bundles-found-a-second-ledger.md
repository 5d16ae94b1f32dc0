# 1461. Four fresh bundles of `init`, or five old ones, found a second ledger

Partly mended. 2027-01-09. What [1040](1040-kept-bundles-found-a-second-ledger.md) left of K10 and K13. A second reader named the first cure.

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

## What is left

Five bundles within 30 days, five of an earlier release, which have no date, and four of a restore within a day (`TestFreshBundlesThatAreInstalledTwiceFoundOneLedger`).
In each case the hosts have the bytes, the messages and a possible time of a first start, which we promise will work. Only a licence from `offline/` would differ, and the manual's released steps have none.

## The licence, which is not built

It needs no level, since a founder's token and its peers' records are outside the log. It adds a step to every installation and restore, so every test that starts a cluster from bundles must take it too.

1. A first bundle's founding file says that it needs a licence. An earlier release takes that text for another cluster's, and refuses to start.
2. The replica draws its token as it does now, from a new file's random text and identity. Its admin port shows the token's hash while it waits.
3. `kestrel licence`, run where `offline/` is, reads the hashes. For each replica it writes `licences/LEDGER/NODE` there with a write that fails if the name is taken, as a restore's register does, and for a restore in the store too.
   Only if that file then has this hash does it sign the ledger, the node and the hash with the authority's key, and hand that over. It may be killed and run again. For a desk with no network, requests and licences are also files.
4. A replica is founded with a licence and three peers' consent, or with no licence beside three that vote. A second unpacking has another token, so it can only join a ledger that runs.

That replaces both ages of a bundle, `written.txt`, and the wait for a fifth site. A host that is installed again before the first start has used its licence up: it joins empty, and if three have, the operator runs `init` again, or builds with `--from-build`.
Bundles of earlier releases do not ask for one. A new program should demand it of them too, or they keep today's hole for good. A snapshot of a host that waits with its licence still founds again if the token's file keeps its identity, and so does any bundle beside a second copy of `offline/`.

## Attack

A second reader's report: "Read in part, and not run. No flaw was seen."
