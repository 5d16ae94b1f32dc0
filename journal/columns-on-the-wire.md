# Columns on the wire, and what a shard still costs

2027-01-10. Current. It follows [locks in the index](locks-in-the-index.md), and replaces the rates for a group in [sizing](sizing.md).

**Problem.** At 170,000 payments a second, two shards took 15 µs a payment over their ten replicas. The aim was 8, with one shard that carries 500,000 a second.
On fifteen machines, six shards took 49 µs, so most of a shard's cost is in being a group. One look-up for each payment halved a small cluster's capacity, and an idle group took 0.08 of a core, where the aim is 0.03.

## How it is measured

`BenchmarkOneShard` in `internal/lab/bench` loads five real replicas over the reference network, with real packets. It stands in for the coordinator and the validator, sends a batch every 20 ms, and checks every vote.
A payment has four hashes. `BenchmarkIdleGroups` times a cluster that nobody uses. *Crowded* figures are from four cores of an EPYC with IFMA whose other cores were all busy, and swing by a fifth.

## Result

These are from a quiet machine of 32 EPYC threads without IFMA, with all five replicas on one disk. The first two rows ran side by side, for 10 s. The last ran for 20 s, once on the disk and once in memory.

| one shard, payments a second | µs a payment | the group's cores | the leader's | votes' median, ms | votes' p99, ms |
|---|---|---|---|---|---|
| 85,000 | 10.2, 9.5, 9.4 | 0.87, 0.80, 0.79 | 0.25, 0.24, 0.24 | 84, 81, 81 | 125, 119, 112 |
| 170,000 | **8.1, 7.4, 7.3** | 1.37, 1.26, 1.24 | 0.41, 0.38, 0.36 | 96, 96, 97 | 137, 135, 134 |
| 500,000 | 6.5; 7.2 | 3.27; 3.64 | 0.98; 1.03 | 142; 141 | 629; 703 |

So a group costs 0.35 cores and 5.3 µs a payment. **The peak takes 8 µs only on one shard, and 9.5 on two.** The 15 µs were measured in a whole cluster, which also answers probes and audits, so the two do not give the gain.
One shard keeps up with 500,000 a second, but its p99 misses 500 ms. Those runs began a second after a step from idle, and no coordinator's window spread that.
**A larger shard waits longer.** We did not trace why. The likely causes are [pacing and loss](bbr.md): at 0.1%, a quarter of entries of 430 kB lose a packet on each link.

## One form for orders

A Prepare is a size byte for each share and two columns, a Resolve is runs, and votes are two bitmaps that stop at the last refusal. That is their only form in memory. From level 3 it is also their form on the wire, in the log and in
checkpoints, and reading one copies no hash. Below level 3, `protocol/rows.go` writes and reads the old bytes, so digests are as before and the upgrade rolls. Columns refuse whatever rows could not say, since a leader may be told at level 3 while its log is at 2.

The leader still sums its orders twice and copies them into an entry. We did not splice frames into the log, since that saves under 0.1 µs, and the leader edits some orders. We did not time this step by itself.

## Look-ups

They had an entry of their own after 5 ms. An entry costs five syncs and about twenty frames, however little it lists.

| crowded, 85,000 a second, three runs in turn | µs a payment | votes' median, ms | look-ups' median, ms |
|---|---|---|---|
| no look-ups | 12.8, 10.9, 10.4 | 88, 87, 85 | |
| one for each payment, in entries of their own | 16.7, 14.9, 13.7 | 98, 87, 87 | 95, 82, 82 |
| **one for each, in the payments' entries** | 13.5, 11.8, 12.4 | 91, 89, 90 | 100, 98, 98 |
| five for each, likewise | 17.3, 16.3, 15.9 | 115, 109, 105 | 124, 116, 112 |

So a look-up costs the shards about 1.2 µs in place of 3.7. **It waits up to 16 ms longer here,** where half of them come in the middle of an interval. A validator sends its look-ups with its batch, and so just before the orders.
Look-ups that are few never wait: they share only after eight entries in a row have had some. Our first rule had no such count, and made the second of two look-ups wait for 60 ms.

The leader answers from the column of states that it noted for its witness, and a coin takes one search in place of two. A look-up that waits for room is no longer searched for at every entry.
The window of look-ups in flight had been too small for the peak. Raising it to 1 MiB let a flood into the log, which a test caught, so the further room follows the payments instead.

**Not built: look-ups with no entry.** The leader would need a majority's word that it still leads, and a witness that searches at the same place in the log. That is a round of frames of its own for each batch, to save two searches and 32 bytes on five disks.

## Where the rest goes

This is one crowded profile at 250,000 a second with no delay, in µs a payment.

| | leader | four followers |
|---|---|---|
| the table and its journal | 0.62 | 2.50 |
| the log and checkpoints | 0.28 | 1.01 |
| sockets, TLS and the transport | 0.92 | 0.90 |
| Raft and the loop, with their checksums | 0.18 | 0.61 |
| scheduler, collector and page faults | 0.22 | 0.73 |
| the rest | 0.17 | 0.30 |
| all | 2.39 | 6.05 |

It is flat. Copies are 7% of it, and checksums 7%. **Our wrong guess** was that the collector and the scavenger were large, which they were only in a run that had built up a backlog.

| option | gain | |
|---|---|---|
| A record lies in memory as it will in its file, so a direct write needs no copy. | about 0.1 µs, by the profile | built |
| Checkpoints and digests have open batches as columns. | about 0.1 | built |
| Read pieces straight into their frame. | none: the frame must then be cleared first, which costs what the copy does | not built |
| Pass the transport's checksum on to the loop. | under 0.1 | not built |
| One write and sync for a record, without the marks. | 0.3 at the peak, and an eighth of a lightly loaded group | Unsafe: a damaged last record would pass for a torn one. |
| Hashes in their buckets. | Half of the table's 3.1 µs, so **about 1.5** | Not built. A replica could no longer write checkpoints for 1952eb96, which ends the rolling upgrade. |

## Idle groups

An idle replica woke about 45 times a second, by our count of its timers and frames, and each wake-up also wakes the runtime's monitor. The transport's watcher now rests for 500 ms while only heartbeats pass,
a node's polls share one beat, and a shard measures and tells its memory limit every two seconds. From level 2 it stops asking its peers' admin ports for theirs.
Side by side on the quiet machine, a shard went from 0.041, 0.038 and 0.043 cores to **0.026, 0.032 and 0.028.** A coordinator went from 0.034, 0.033 and 0.039 to 0.045, 0.042 and 0.035,
across [its own rewrite](lots.md) too, so **it misses the aim,** and we do not know that it gained. This cluster has few coins and no clients, so it is cheaper than the one that took 0.08. Checking 100 million coins should add about 0.1 cores to a group.
The watcher first also rested between two rounds of padding, which a test caught.

What is left is heartbeats between every pair of replicas, which the second of `TouchTimeout` needs, and each node's four requests a second for a newer map.
**Those requests cost the map's group most of its 0.07 cores with 35 nodes,** and that grows with the nodes. A request that waits for a change would end it, but revocations rely on the present rule, so it was left.

## Sizes

A shard may now carry 200,000 a second. Its leader's goroutine took 1.1 µs a payment on a small set, and a hash takes up to twice as long among 100 million coins, so that is about 0.4 of a core.
A coordinator may carry 150,000, since [its leader's goroutine](lots.md) takes 2.8 µs a payment in a cluster, where it took 5.1. Noisy hosts took 2.5 times as long, and leave no such room. The peak keeps two, because one had cost 16 ms.

At 800 million coins it was the limit of 8 GiB that made six shards, and not the rate. So `init --rate` gives a shard 16 GiB if that saves a group, and if each host could hold its shards at that limit.
Three hosts of 32 GiB then get three shards. By the fifteen machines' figures that should save up to a core for each group that goes, or 18 µs a payment, and by the quiet machine's 6 µs. **No shard of 267 million coins has been run.** Our one try ran out of time while it wrote five copies to one disk. A shard of that size takes twice as long to load, rebuild and audit.
