# The file of a sealed bucket

2027-01-04, from 062a910 to c9218ae. Current, but for the cost of a damaged file, which is replaced by [damage and wrong states](damage.md).

**Problem.** Outcomes are kept for good, 8.6 billion a day at each site. A sealed one may take 36 bytes, and must be
found in milliseconds. The file must be the same on every replica, because a damaged one is fetched from a peer by the
checksum in its name. And damage must never read as "no outcome", which would turn a confirmed payment into an expired one.

We preferred a kept library, and built two versions behind the same two functions.

- **Pebble's sstable** (8b44098, replaced in fe2f9f4): v2.1.7, row format, 16 KiB blocks, no compression, since the
  keys are random. We did not try its columnar format.
- **A sorted array** (kept): 17-byte entries in 4 KiB blocks, each with a checksum. Keys are random, so a search
  interpolates and the file needs no index. It is 140 lines, against the 100 that adapted Pebble.

A bucket of 2.5 million, on a shared 32-core virtual machine (`BenchmarkSeal`, `Read` and `TinyBucket`):

| | sstable | array |
|---|---|---|
| bytes an outcome | 26.4 | 17.04 |
| the same in a bucket of 20 | 56 | 17.5 |
| CPU to seal one, with the first sort | 253 to 279 ns | 168 to 171 ns |
| with the present sort | 68 ns | 26 to 28 ns |
| a read, with the file cached | 25 to 37 µs | 14 to 15 µs |
| a read, with the file dropped from the cache: median, p99 of 200 | 0.64, 5.4 ms | 0.33, 0.78 ms |
| the life of a bucket of 20, as in the simulator | 146 to 243 µs | 89 to 105 µs |
| packages imported, at any depth | 371 | 76 |
| CPU to build the package's tests from nothing | 138 s | 36 s |

Pebble meets every stated limit. It lost on three counts. Its nine more bytes are 80 GB a day at each site. It would
add 100 s of CPU to a newcomer's first build. And although its bytes were the same for two orders of arrival here, nothing
promises that they stay so in its next release, while replicas that are upgraded one at a time must agree. The array's
bytes are pinned by `TestSealedFileDependsOnlyOnItsOutcomes`, which also passes as 32-bit code without the assembly.

Our wrong guess was that the format would decide the CPU. Comparison sorting was most of it in both. Dealing the keys
into bins first (7f89fcf) saved more than the change of format did.

Sealing runs beside the loop, sorts one part at a time (a few megabytes), and syncs every MiB (at first every 4) so
that the log's syncs do not wait behind it. A read opens its file and closes it again; there is no cache to bound.

## Years of buckets

Every sealed file is listed in every checkpoint, compared with the directory after every save, and checked for its size
at every start. At first each bucket stayed a file: 8,640 a day for each group. `BenchmarkHistory`, once, on the same
machine at a load average of 100, with the directory cached and without the writing of the manifest:

| files | which is | a save and its sweep | allocated by it | a start |
|---|---|---|---|---|
| 60,480 | a week of buckets | 181 ms | 27 MB | 0.7 s |
| 259,200 | a month of buckets | 1.07 s | 113 MB | 4.9 s |
| 3,150,000 | a year of buckets; extrapolated, not run | 13 s | 1.4 GB | 60 s |
| 12,000 | ten years of volumes, at up to 6,000 payments a second for the group | 33 ms | 5 MB | 0.2 s |
| 35,000 | ten years of volumes, at 25,000 a second: 134 TB | 104 ms | 14 MB | 0.6 s |

It was worse than slow. By arithmetic, after two months the list would not have fitted the 16 MiB frame that offers a
checkpoint, and no wiped replica could have been rebuilt.

So buckets are now bound into **volumes**: their files, unchanged, behind an index of about 3 to 5 bytes for each. A volume
ends at every 4,096th bucket or on reaching 4 GiB. That follows from the log alone, so it is the same on every replica.
An answer from a volume of 4,096 buckets took 0.24 ms (`BenchmarkReadVolume`, cached); it costs two small reads more than
one from a bucket. Each outcome is written twice, and the extra disk is one volume.

Each save copies 16 MiB or 256 files into the next volume, checking them as it goes. We reasoned about three other
designs, and built none of them:

- **Merging in tiers, on a job of its own.** It writes each outcome three or four times, and the job must be kept in step
  with sweeps, pruning and transfers. One tier is enough for ten years.
- **Appending each bucket to a growing file.** It copies nothing, but files would no longer be named by their content,
  which transfer and repair rest on.
- **Longer buckets.** A bucket is in memory until it ends, and a day's is 2 billion outcomes.

## Damage that nobody asks about

An old file is hardly ever read, so it could have rotted at one site after another. Each replica now reads its whole
checkpoint at up to 5 MiB a second, rests a minute, and starts again. A bad checksum, a missing file or a bad sector
leads to the usual repair. That made repairs 15 times as common in the simulator (117 in 3,000 seeds, against 4 in
1,500), which at once found that a repair did not survive a power cut.

## What this leaves open

- The list of files still grows, by 770 a year or by one for each 4 GiB. The frame holds about 380,000.
- A scrub took a day for each 0.45 TB, so most of a year for the largest history above. It now [aims at a week](bugs/1503-scrub-takes-months.md).
- A replica that finds a bucket damaged only after all its peers have bound it cannot fetch it by name. It rebuilds
  itself under a new identity, as it does if a sealed file is missing at a start, and reads its whole history to see
  what it can keep.
