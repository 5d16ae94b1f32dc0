# Locks in the index, and batches as columns

2027-01-10, from 1952eb96 to 3b9b12fb. Current. It replaces the index of [the coin table](table-layout.md) and the shards' half of [the first columns](columns.md). It changes no stored byte and no digest.

**Problem.** At 170,000 payments a second the shards took 18 of 68 µs a payment, and half of that was applying entries. Each hash went through a map of locks and then a cuckoo index, and each share was an object.
The limit is two cache lines for each hash, at 13 ns each when they are fetched ahead: 26 ns, or 0.5 µs a payment over five replicas.

**Result.** A hash takes 0.6 to 0.7 of the time that it did, and the shards 3 µs a payment less. That is six to eight times the limit. **A prototype that cannot keep today's checkpoints is twice as quick again,** and is the next step.

## Two designs

The prototype put each hash in its bucket: two lines of tags and 60 slots, with a label in place of the two bytes that make the tag. On another machine it had taken a hash from 309 to 118 ns, and from 369 to 181 at 100 million coins.
But [a checkpoint](checkpoint-scheme.md) names a removal by its position in a dense array, and replicas of 1952eb96 must be able to load ours. A hash that lies in its bucket has no position.
Storing one costs 3 bytes a coin, and closing gaps also needs a way back from position to hash. Reasoned, not built: that is over the budget of 42 bytes.

So the records stay dense, and the rest of the design went into the index.

- An entry has one bucket, of two cache lines, or else the next that has room. It never moves. The cuckoo index moved entries, so nobody could remember where one was.
- An entry says whether its record is plain, staged or locked. So the one search that a swap needs also finds any rival, and the map of locks is gone.
- A batch remembers the slot of each entry, and a Resolve is one write for each hash.
- The state is exact, and not a label that wraps. That costs a second write for each output, and spares an index of staged coins.
- A locked record has given up its position, so its entry has a number that leads to the batch's column. Only those numbers wrap.
- Each bucket has even parity, which every search checks. Each remembered slot has a parity bit, and 13 bits of its hash's key.

The coordinators' outcomes use the same index. Their time did not change beyond the noise.

**The votes must be those of one share after another,** since old logs must give the same for ever. The prototype gave those of *some* order. Now the set holds all that it can, in any order, and each share that has any hash
in common with a failure is put back and voted on in its turn. `shard/columns.go` has the argument. It does not depend on where a hash is kept, or on which of two rivals won.

## Figures

They are from an otherwise idle EPYC virtual machine of 32 threads, whose host was not idle: compare within a column of three. `BenchmarkApply` has cold caches. Each cell has three runs, in turn with the others.

| ns a hash | 1952eb96 | this | prototype |
|---|---|---|---|
| 1.5 million coins, at 4218f666 | 432, 406, 296 | 231, 258, 165 | 126, 116, 81 |
| 100 million, at 4218f666 | 390, 359, 345 | 361, 337, 273 | 279, 154, 185 |
| 1.5 million, at 6c978b01 | 256, 241, 297 | 155, 162, 204 | |
| 60 million, at 6c978b01 | 303, 272, 298 | 202, 214, 208 | |

| | 1952eb96 | this | prototype |
|---|---|---|---|
| the table's bytes a coin, at 100 million | 36.65 | **37.63** | 40.72 |
| seconds to load those, on eight cores | 5.6, 4.1, 2.6 | 9.5, 4.1, 2.5 | |
| `payday` at 170,000 a second, at 6c978b01: shards' µs a payment | 20.9, 18.2, 19.0 | 15.8, 15.9, 15.2 | |
| all servers' | 78.1, 68.3, 70.9 | 68.6, 68.7, 66.3 | |
| p99, ms | 634, 413, 397 | 395, 346, 410 | |

The price is a byte a coin, since buckets are at most 82% full where the cuckoo index reached 95%. We did not measure a whole process with 100 million coins, nor the largest payments. `conflict` is [below](#rivals).

These steps were timed on a crowded machine, with the programs sharing one core, once each. They are ratios to 1952eb96 in the same run.

| step | result |
|---|---|
| The first version | About 1. Taking the address of a bucket's first word made Go check it for nil, which read the line and waited. |
| Without that, and with one short loop for each link (fc89b41e) | 0.81, where the prototype had 0.49 |
| Working on a stride of inputs while the outputs' memory arrives, and the reverse (4218f666) | 0.81: no gain that we could see. It stayed because it also lets outputs fill the gaps at once. |
| Fetching the lists of pages in bursts of their own (6c978b01), at 12 million coins | from 0.93 to 0.79 |
| Loads in place of the fetch instruction; fetching each bucket twice | 6% and 2% slower; not committed |

**Our wrong guess** was that both designs touch as many cache lines, so that tight loops would make them equal. They do touch as many for the hash itself. But the dense one also reads a part's header, its gaps and two lists of
pages, each on a page of its own, and that is most of the gap on a large set. We had also expected the processor to overlap those reads in a short loop by itself. It did not.

## Checks and images in slices

At 8 billion coins a range has 490,000, and checking or imaging one held the loop for all of it. A scan now goes by position, and the table tells it of each change behind it.
An image is built beside the journal, kept up to date, and joined to it when whole, so it needs no new format.

| `BenchmarkLargeRanges`, longest call of 8,000, ms | 1952eb96 | slices of 16,000 and 64,000 coins |
|---|---|---|
| `Apply`, with the images | 11.0, 16.1, 13.4 | 1.9, 2.3, 2.1 |
| `Step`, with the checks | 30.5, 26.1, 29.4 | 1.9, 2.9, 3.4 |

The aim is 2 ms, so the slices were then halved. **Three things still take a whole range at once:** building its index again when it has grown by 12%, reading it for an audit, and listing it for a move.

## How it was checked

- The table and the shard each run against a model of Go maps, with restarts, crowded buckets, and numbers that wrap.
- Two readers applied the same entries here and at 1952eb96, and had each open the other's checkpoints. One ran 40 seeds of 320 entries, with growth and long holds. The other ran 32 of 400, with moves, cuts and ranges of 260,000 coins. Every digest was equal.
- The second found two flipped bits that only the next comparison of digests would have shown: in the part of a remembered slot, and in which shares are unresolved. Both are now reported at once.
- The trial of a next level adds a field to `Prepare.Code`, and every shard then refused its entries, because `Columns.Read` lacked it. A new field must go in both. `TestWorkIsWhatTheOrdersSay` compares them only at the base level.
- Scratch space kept in each outcome table made one test, which flips every number that it finds, take 60 times as long. Those tables now keep none.

## What the next level can do

[The first of these has since been built](columns-on-the-wire.md).

**Columns on the wire.** `protocol.Work` is what a shard carries out, and `Work.Read` makes it from today's bytes. A new level needs only another branch in `Read`, and a writer. The old branch stays for old logs.
Reading then copies nothing, which by the profile saves about a tenth. The shard's leader still decodes `Orders` into shares, sums them twice and encodes them again; it should queue `Work`. `Columns.Write` keeps the checkpoint's form of a batch.

**Hashes in their buckets.** The shard reaches its coins only through `coinset`, whose holdings do not show positions. So that package and its table can be replaced alone. We would build this, and have tried none of it:

- A blob names a removal by its part, tag and 48 bits of its key, or by the whole hash if the search met a twin. `table.Builder` stays to read old blobs, a part at a time.
- Replay ignores a repeated addition or removal, so an image can be written a slice of keys at a time. The head's digest checks the result.
- A staged output's label numbers its block of 64 in the column, so that asking the batch reads two lines.
- The simulator and the stories flip bits through `table.Table`, and need another way in.

A replica with that table cannot write blobs for 1952eb96. So that upgrade takes one stop of all nodes, or both tables for a release.

## Rivals

Each rival's look-up scans the open batches, so we timed `kestrel-lab bench --local --workload conflict --rate 100000 --duration 10s`, with seeds 4000 to 4002, in turn on 32 threads.
**The host took 2 to 10 of those threads,** and 0a6170eb also has credit and the new rules for leaders. So the runs show that rivals have not become much dearer, but not what the table gained. Every audit balanced.

| | 1952eb96 | 0a6170eb |
|---|---|---|
| shards' µs a payment | 33.0, 27.4, 25.5 | 22.7, 25.6, 24.2 |
| all servers' | 198, 113, 100 | 98, 102, 98 |
| p99, ms | 21,094, 2,931, 2,240 | 531, 765, 518 |
| the rivals' p99, ms | 17,920, 3,213, 2,752 | 909, 1,165, 771 |
| "try again" | 1,166,998, 236,473, 0 | 0, 0, 0 |
| cores that the host took; in the worst second | 6.5, 9.6, 6.6; 15, 13, 17 | 6.4, 9.7, 2.4; 8, 11, 13 |

The first run of 1952eb96 collapsed, with 23 elections. That release met the worse second in each pair, so its waits are no fair comparison.
