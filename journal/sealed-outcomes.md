# The file of a sealed bucket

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

Sealing runs beside the loop, sorts one part at a time (a few megabytes), and syncs every 4 MiB so
that the log's syncs do not wait behind it. A read opens its file and closes it again; there is no cache to bound.

## What this leaves open

Every sealed bucket is a file, listed in every checkpoint and checked for its size at every start. With 30-second
buckets that is 2,880 a day for each group, so the list, unlike the outcomes, grows in memory and is rewritten by each
save. We have not measured this. Keeping outcomes for more than some weeks will need old buckets merged
into larger files, or longer buckets.
