# 148. A group stops for good if each replica has lost a different committed entry

Mended. 2027-01-06.

## How it showed

A tester of replication and storage found it. While the cluster was stopped, one bit was flipped in a different committed entry at each of the five sites. Every entry had four good copies, and yet the shard never came back.
That breaks P19 of [the promises](../promises.md). Three such replicas beside two lost sites did the same.

## Cause

Entries were never mended. A log forgot all up to the damage, and its replica then needed a peer's checkpoint from beyond that. If every log was damaged, nobody could build one.

## Fix

A replica that has found no such peer for two seconds now gathers the entries between its checkpoint and the damage (`directory/salvage.go`). It works backwards from the first position of its log, and asks each site in turn, its own too.
A site answers from any sound record in its files, even one that its log has forgotten. Logs that share a position agree up to it, so each answer is tied to the one before, and the last must meet the checkpoint's own position.
The replica then writes its whole log again as one record, which a crash leaves whole or absent. Its promises do not change.

A log of over 2 GiB is not written again, since a record's length has 32 bits. That is four times the usual limit.

## Tests

`TestEveryReplicaLacksAnotherCommittedEntry` has five or three damaged replicas, with lost answers in half of its runs. All twelve fail without the fix.
`TestNothingIsMadeUpForAnEntryThatEveryReplicaLacks` and `TestSalvageNeverMixesTwoHistories` guard it. The tester's case was run again, and the cluster became healthy by itself.

## Cost

**The protocol has two new messages between replicas,** `SalvageRequest` and `Salvaged`. A replica that mends its log holds all entries after its checkpoint in memory, and writes them once more.

## Attack

A second tester damaged different committed entries of a shard and a coordinator in five power cuts under load: at five sites, at three beside two that were stale or down, with 9 MB to gather, and with repeated kills during the restart. The groups came back by themselves each time, and the independent checker found nothing lost or wrong in 105,000 confirmed payments; payments waited several seconds after each restart, on a machine too busy to judge that. It found one older gap that the fix does not reach: an old file of the log that ends early exactly at a record's boundary counts as lost promises, and at three sites that stopped the shard beside two whole peers (2 of 2 runs).

That is [bug 164](164-segment-cut-between-records.md). The tester also read that a replica which had lost the end of its log supplied no entries, and now it does.
