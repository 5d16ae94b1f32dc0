# A shard's loop at the large size

2027-01-10, from ba8cb13d. Current. It changes no stored byte, message or digest. It amends [audits of billions](audits-of-billions.md).

**Problem.** At a million payments a second, each of 16 shards holds 500 million coins and takes 250,000 hashes a second. Its one loop was half full, and an audit doubled that.
So [a machine whose host took half its time fell behind](climbing.md#a-hundred-machines-96cde316), beside five idle cores.

## Where the loop's time went

These are profiles of 5 s from a hundred machines, in cores of one replica's loop. The first column is the mean of 80 replicas, and the others of 27.

| | `retail`, 96cde316 | `phones`, ba8cb13d | the same amid an audit |
|---|---|---|---|
| Resolves | 0.16 | 0.14 | 0.14 |
| Prepares | 0.13 | 0.09 | 0.09 |
| checking memory | 0.08 | 0.07 | 0.08 |
| an audit: sorting ranges into pieces | | | 0.21 |
| checking, joining and encoding those | | | 0.13 |
| its undo lists | | | 0.08 |
| all else | 0.09 | 0.13 | 0.11 |
| **in all** | **0.46** | **0.43** | **0.84** |

**A Resolve cost more than its Prepare,** though it searches for nothing. With 16 shards, a payment is decided when the last of its four votes comes. So a shard hears of a batch in several Resolves, in runs of a share or two.
Misses overlapped only within a run. `BenchmarkApply` has one run of 6,000 shares, and hid that. `BenchmarkLargeShard` has the short runs, and took 1,194 ns a hash where the machines took 1,220.

**The limit.** A hash needs three random pages: its bucket, its record, and its entry again at the Resolve. The table has huge pages, yet fetching 64 such lines together takes about 55 ns each, against 13 in a small table.
We take that for the walk of the host's page tables, but cannot see those. So the limit is about 165 ns a hash, or 0.04 of a core.

## What each change gained

The figures are from `BenchmarkLargeShard` with 200 or 280 million coins, on five cores of a crowded EPYC virtual machine. Each is one run, and runs of one build differ by up to a fifth.

| change | before | after |
|---|---|---|
| A Resolve frees all its hashes together (0a4f28d4). | 1,194 ns a hash | 610 |
| The check of memory computes each key once, fetches the next page, and does not fetch the record that it already has (5f5d04e8). It checks all that it did. | 54 ns a coin | 34 |
| The loop only copies an audit's large range. Other threads sort it, check it and make the frames (f0b9bc87). | 49, 46 ns a coin | 15, 17, and 24, 30 on other threads |
| The misses of the audit's undo lists overlap (the same commit). | 228, 310 ns more for each hash amid an audit | 83, 207 |
| **Lost:** the headers of one shard's ranges lie together, and not a page apart (d79eb8c8, reverted). | 579, 537, 550 ns a hash | 503, 560, 552 |
| **Lost:** slices of the check that are twice as large (aaa6dc45, reverted). | 30, 23 ns a coin | 28, 35 |

Two more were not timed alone. The loop no longer sleeps for 2 ms between the slices of a copy. And a validator tallies hashes from their frame (d672d05f).
It had widened them into fresh memory on its own loop, which was 32 of an audit's 56 bytes of garbage a coin. Its collector took 0.24 of a core amid an audit, against 0.05.

Applied to the profiles, these ratios give a loop of about 0.3 of a core, and 0.45 amid an audit. That is a calculation.

### The audit's changes, in a cluster

One shard of 92 million coins took 60,000 payments a second for 12 s, with one audit after another, on a quiet machine of 32 threads. That is as many hashes as a large shard gets. Every audit balanced.

| three runs each, in turn | e835be8f | d672d05f |
|---|---|---|
| the idle audit, s; the readers' rate limit gives 2.9, and the cut takes some round trips | 4.86, 4.91, 4.55 | 3.61, 3.60, 3.61 |
| shards' µs a payment | 79.7, 75.1, 70.5 | 69.1, 69.3, 66.0 |
| validators' | 67.4, 64.8, 60.4 | 58.8, 59.7, 56.4 |
| p99, ms | 234, 221, 213 | 208, **310, 522** |
| longest wait, ms | 319, 305, 446 | 427, 399, 583 |

The whole machine stalled in the run with 522 ms, and the 310 is not traced. So we ran four more of each, with half the coins. The p99 was 208, 219, 259 and 214 ms before, and 202, 226, **320** and 214 after. The machine stalled in the third run of each.
The idle audit took 2.4 to 2.6 s before, and 1.8 after. The median second's p99 was 191 to 256 ms before, and 183 to 206 after. **These runs show no gain in the p99, and do not rule out a small loss.** No loop was near full in them.

## Why it is safe

- **Freeing later.** Between a kept run and the end of its Resolve, the shard only swaps other shares back. A hash has one holder, so those touch other hashes. Freeing changes no position, and nothing that is saved.
- **The copy** must have the range's digest plus its undo list's sum, which the sorting thread checks. That thread sums each piece, and the sum is checked after the frame has been made. [The frame has a sum too](bugs/7400-a-views-frame-waits-unguarded.md). Any failure stops the process, as before.
- **The threads** share nothing that changes: the loop gives the copy away, and nobody writes to the pieces. They go through `Effects.Work` and `Env.Go`, so the simulator runs them too.

## What we did not build

- **One entry's table work on several threads.** The loop would wait for the slowest of them in every entry, and the trouble is a host that takes cores away.
- **A thread that fetches ahead of the loop.** The cost is in translating addresses, and each core keeps its own translations. Reasoned, not measured.
- **Checking only a sample of the index.** That would take the check to about 12 ns a coin, and find less.
- **An audit that yields to a full loop.** A shard keeps a view for about 100 s of the peak, and the loss of two sites doubles the reading. So the present 30 s leave little to yield.

## What stands in the way

A hash takes about 540 ns, or 3.3 times the limit. Of that, 165 are the three pages, and about 150 the ranges' headers and lists of pages, which [hashes in their buckets](locks-in-the-index.md#what-the-next-level-can-do) would spare.
That needs a new format. Nothing else takes over a fifteenth: guards, decoding, images and snapshots. Ranges of under 65,000 coins are still checked and encoded on the loop, at 22 ns a coin.
