# Applying a batch as columns

2027-01-08, from f5adb9c4 to ecaa4012. Current for coordinators; for shards, [replaced](locks-in-the-index.md). It amends [the coin table](table-layout.md), and changes no stored format.

**Problem.** Over their five replicas, shards spent 6.6 µs applying a payment and coordinators 3.3. The hardware's limits are 1.2 and 0.35, and we aimed at 3 and 1.2.
**Both aims are missed.** The rows are now 4.9 and 2.1.

## Method

All figures are from a busy Zen 5 virtual machine with AVX-512 IFMA, on which one program's time swings by a quarter from run to run.
So the builds that are compared ran `BenchmarkApply` at the same time on one core, and `perf` counted each one's samples under `Apply`, apart from page faults.
Compare figures only within a row. The benchmark had one input and one output in every share, and warm caches. That hid most of the cost, so it now has uneven shares and cold caches.

## Each change

| shards, ns for a hash at one replica | coins | before | after |
|---|---|---|---|
| columns, with both buckets mostly on one page (640b8176, 5d069a7f) | 1.5 million | 340 | 261 |
| locks in a ring behind a small index (1f249634) | 1.5 million | 261 | 250 |
| journalling a run at once, and smaller things (85c08f4e) | 1.5 million | 211 | 199 |
| all of those | 25 million | 356 | 345 |
| fetching in bursts (b290c810) | 1.5 million | 226 | 212 |
| both buckets on one page for three entries in four, by itself | 20 million | 244 | 237 |
| **everything** | 1.5 million | **316** | **212** |
| **everything** | 20 million | **383** | **259** |

| coordinators, ns for a payment at one replica | before | after |
|---|---|---|
| columns (3f0f6d7e, 5d069a7f) | 553 | 317 |
| the ring | 317 | 307 |

- **Columns at shards.** Each share went through about fourteen short loops, whose lengths the processor could not predict, and each key and bucket was worked out twice.
  Now a group of shares is gathered once. All its locks are taken, then all its inputs removed, and then all its outputs added. A share that meets any obstacle is put back, and voted on by the old code.
  `shard/columns.go` says why the votes are the same, and a test compares the two ways. A Resolve frees a run of stored keys, and reads no hash.
- **Columns at coordinators.** An Admit looks up all its tags at once, and a Decide puts them at once. Unsaved outcomes take 16 bytes each and not 32.
  Payments between attempts have a map of their own, so the collector no longer reads the large one.
- **Bursts.** We first fetched each address as soon as it was known. That gained nothing on a large set, where the fetch instruction itself took 112 ns a hash. In bursts it takes 48.
  We infer that a fetch which has to look up its page holds up the instructions behind it, so that only neighbours overlap. That would also explain why interleaving [lost before](cpu.md).
- Lists that lie side by side are now checksummed as one, and a digest reuses its buffer. We did not time those alone.

## In a cluster

These are single runs on twelve cores, with two shards and two coordinators, profiled for a few seconds. Other work landed between the two commits, and the rows that nobody had touched were up to a quarter dearer in the later run.

| µs a payment, over five replicas | limit | 4625184b | b290c810 | times the limit |
|---|---|---|---|---|
| `retail` at 100,000 a second: shards apply | 1.2 | 6.6 | 4.9 | 4 |
| coordinators apply | 0.35 | 3.3 | 2.1 | 6 |
| shards' checks on memory and digests; checkpoints | 0 | 0.4; 0.5 | 0.4; 0.6 | |
| coordinators' leaders | 0 | 1.4 | 1.4 | |
| `conflict` at 60,000 a second: shards apply | | 8.4 | 6.9 | |
| coordinators apply | | 5.9 | 3.3 | |

So putting failed shares back costs less than the columns save, even with a rival in every eleventh attempt.

## What lost

| option | result |
|---|---|
| A queue of expected records in the table, with each link a few groups ahead, and the shard's code unchanged (166c012f, removed in 640b8176) | 239 and 265 ns, against 250 and 237, in turns |
| Aiming one stride while the last is used, in groups of 1,024 (ede1c531, removed in ecaa4012) | 193 against 192 |
| Strides of 32 and of 128, and not 64 | 220 and 236 against 212 |
| Loads in place of the fetch instruction; fetching only into the second cache | 225; 379, against 193 |
| One probe of the outcomes, by indexing a tag at its Admit | Reasoned, not built. An outcome is which table has the tag, so that no flipped bit can make one up. An index entry without a record would need its own checks, for about 40 ns. |

**Our wrong guess** was that memory was the bottleneck. The roofline counts only cache misses, but on a small set three quarters of the time is now instructions, spread so evenly that no function has more than 15 ns.
A hash takes about 95 ns in the table, 40 in the locks, 20 to be gathered, and 10 each to be decoded and journalled. The next step would be to aim and compare a whole stride in vector assembly,
and to decode an entry straight into columns. We estimate 1 µs a payment for both.

## A large set

A shard now parses its journal once at a start, and deals it evenly to its threads. Before, every thread parsed all of it, and with six shards on four cores one thread loaded everything.
By itself that took five replicas of 133 million fresh coins from 19 or 20 s to 7 or 10, on eight cores.

We aged 133 million coins by a whole round of 59 million swaps, which left 6 GB of files. Five processes then loaded them at once at 5d069a7f, with four threads each, on twelve cores and one disk.
The files were not cached, but two of the five read the same ones. **That took 11.3 to 11.5 s, and 17.7 to 18.7 s in the first try.** In that try half of the processor time went on the first touch of memory, which we infer that
the virtual machine had never had from its host. Neither figure includes replaying the log or an election. The table took 36.6 bytes a coin, and the loading process 38.9.

One shard and one coordinator then ran `retail` at 85,000 a second at ecaa4012, on 32 cores without IFMA. Every answer was right, and both audits balanced.

| coins, and length | taken by the host, core-seconds | µs a payment: all, shard | p99, ms | resident bytes a coin |
|---|---|---|---|---|
| 3 million, 25 s | 0.1 | 49.4, 13.1 | 357 | |
| 100 million, 45 s | **985** | 97.6, 29.3 | **29,696**, with two elections | **38.9** |

The second run says nothing of speed, since even the validators cost nearly twice as much. We do not know why the host stalled, or whether the large set brought that on, and did not repeat the run.
By the benchmark above, 20 million coins add about 1 µs a payment to applying. **Ten minutes with 100 million coins, and a timed restart of five aged replicas under load, remain to be run.**
