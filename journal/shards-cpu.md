# Why shards cost more in a cluster than in their benchmark

2027-01-10, at e5397d0c. Current. Nothing that we tried here gained. It follows [locks in the index](locks-in-the-index.md).

**Problem.** On 40 machines, with 400 million coins in each of eight shards and 750,000 payments a second, the shards took 31 µs a payment over their five replicas. `BenchmarkApply`, with a small set, suggests about 5.

| in the shards' profiles | share |
|---|---|
| votes: locking and staging | 30% |
| Resolves, nearly all of it finding and freeing each hash's entry | 24% |
| the rest of applying | 4% |
| the check of memory, which does not grow with the rate | 9% |
| system calls: the log, checkpoints and frames | 12% |
| all else | 21% |

So two fifths is work that the benchmark leaves out, and the rest is slower with a large set. A Resolve takes three misses in a row: the part, its list of pages, and the entry.

## A wrong guess

A shard owns every nth range, so with eight shards the parts that it uses lie 2 KiB apart, and share two sets of the nearest cache. The benchmark had one shard, and could not show that. It now has `-shards`.
79e2e297 laid a shard's parts side by side, and 537c6782 took that back.

| ns a hash, with eight shards and 16 bits, on a crowded machine | plain order | side by side |
|---|---|---|
| 20 million coins | 376, 334, 378 | 348, 367, 357 |
| 40 million | 360, 382, 336, 334, 318 | 360, 359, 348, 344, 332 |

We did not try it on the separate machines, where finding a Resolve's entries took 31% of applying, against 18% here.

## What is left

A held hash could remember its entry's page, which would leave one miss of the three. We estimate a tenth of the shards' time at that size.
It needs four more bytes for each held hash, with a guard, and must follow pages that move when the pool shrinks. It is not built.
