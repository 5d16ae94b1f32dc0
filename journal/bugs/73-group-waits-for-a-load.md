# 73. A group waits for a returning replica to load its coins, though it needs only its disk

Mended. 2027-01-05.

## How it showed

In the third outside trials, two sites kept running and two returned with a load of 30 s before them. The group committed nothing for 34 s.

## Cause

A replica took no entry before its state machine was loaded, nor faster than that applied them.

## Fix

Since commit 60776bc the log does not wait for the machine. A replica fetches, saves and acknowledges entries while it loads, and they wait in its memory. It answers nobody until it has applied them.

One prototype for [bug 61](61-returning-sites-stop-payments.md) half undid this, since a loading replica took the commits that it had made possible as proof that it was not needed.
Only the commit of an entry that the replica lacks counts as such proof.

What waits in memory is bounded, by 512 MiB. A replica that has missed more than that must load before it takes the rest. Payments also need two loaded replicas, since each result needs a witness.

## Tests

`TestAGroupDoesNotWaitForAReturningReplicaToLoad` now takes 4.9 s, of which 4 s are the link's. In `TestAGroupCommitsSteadilyOnTheDiskOfAReplicaThatLoads` an entry takes 53 ms on average.
`TestWhatWaitsForAStateToLoadIsBounded` holds the bound. This has not been run on real processes with many coins.

## Cost

A loading replica can use up to 512 MiB more memory.

## Attack

A second reader had one replica load for up to 40 s in 300 random polls, and none stalled. A replica that loads cannot stand, which was one step of [bug 102](102-poll-gives-up-on-a-sound-holder.md).
No real process with many coins was tried.

Later the reader took the fix out, a part at a time. If a loading replica takes no entries, all three tests fail. If it takes them no faster than it applies them, the first fails, and without the bound the last does.
The rule about what proves a replica needless is held by none of the three. The one quick test of the package that failed without it did so by chance, and no longer does.
`TestOnlyTheCommitOfAnEntryThatWeLackShowsThatWeAreNotNeeded` now holds that rule, and has a planted bug.

Random faults then showed a case in which a group still waits for the load. That is [bug 115](115-load-beside-a-lost-lane.md).

## 2027-01-09

Nothing can commit before a majority holds the log, so links that need over 30 s for that break the promise in any system (K86). `TestAMajorityThatHasMuchToFetchDecidesInTime` is expected to fail.
The case of [bug 238](238-leader-pushed-a-long-uncommitted-end.md) now takes 14.4 s, where the leader's link needs 12 for four copies.

A second reader doubts "any system": a protocol whose log may have holes could commit new entries before the old ones are copied. But it could answer for none of them, since each depends on a state that only one site then has, and F7 lets no replica decide alone.
In the test 4 MB must cross a link of 100 kB/s, which is 40 s. With F7 the argument stands.
