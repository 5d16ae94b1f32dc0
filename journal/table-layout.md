# The layout of the coin table

2027-01-04, from 062a910 to ce3d5ed. Current, but for [how searches wait for memory](columns.md) and [the index](locks-in-the-index.md).

**Problem.** A replica may spend 42 resident bytes a coin, of which the hash is 32. The rest of the process needs about
200 MB, or 4 bytes a coin at 50 million, so the table has 36.5 to 38. It must grow with no pause and no second copy,
and a payment makes about 8 calls on each of five replicas, so 100 ns a call is 4 µs of the 40 that a payment may cost.
The starting evidence ruled out a Go map (54 to 66 bytes) and overflow probing (slow after churn).

All figures are from a 32-core AMD EPYC virtual machine that other work was using, at times heavily. They are single
runs unless a range is given: trust the ratios.

## Two layouts

Both split the set into 4,096 parts that grow by themselves, 6% at a time ([now 12%](cpu.md)), out of one pool of 4 KiB pages. With one
size of page nothing fragments, and with 32 MiB mappings a billion coins need about a thousand.

- **Inline** (added in 92ed6e0, removed in 446a612): a cuckoo table whose slots are the hashes, eight to a bucket, with
  a byte of tag each. This is the layout of the starting evidence, filled to 88-94% to meet the budget.
- **Dense** (kept): hashes packed in an array, and a cuckoo index of 4-byte entries, sixteen to a cache line.

ns for each record, with 50 million records, after the same prefetch (`BenchmarkLayouts` at 088ca03):

| | bytes each | fill from empty | hit | miss | remove | add |
|---|---|---|---|---|---|---|
| inline | 36.27 | 1,752 | 149 | 120 | 150 | 439 |
| dense | 36.56 | 523 | 151 | 119 | 173 | 176 |

A slack slot costs inline 33 bytes and dense 4, so inline has to run with small buckets nearly full, where an addition
often moves other hashes, each move a cache miss; and growing moves every hash. Dense pays for closing gaps on
removal, but lets 32 gather in a part first, and most are refilled before that. It has two more advantages: a part is
read out by plain copies, and a coin has a *position*, which [the checkpoint](checkpoint-scheme.md) uses.

## Waiting for memory

We expected about 50 ns a call and first measured five times that. A C loop over 1 GiB of huge pages showed why: a
dependent read takes 331 ns here (481 without huge pages), and an independent one 19. Our wrong guess was that the
lists of pages would stay in the cache: even 8 MiB reads at 149 ns. So all five links of a look-up are prefetched.

| dense, ns (12.5 million records; 50 million in brackets) | hit | miss | remove | add |
|---|---|---|---|---|
| no prefetch | 644 | 399 | 706 | 548 |
| touching buckets and record | 263 (267) | 157 (159) | 301 (283) | 370 (316) |
| touching all five links (a8e3396) | 174 (207) | 153 (181) | 195 (229) | 196 (243) |
| the prefetch instruction | 120 | 104 | 145 | 143 |
| and tags compared with SSE2 (984c939) | 108 (121) | 78 (92) | 120 (142) | 106 (145) |

That is why the package has 60 lines of assembly. Other processors use the portable forms, which a test compares with
it. Batches of 16 were 15-30% slower than batches of 64, and batches of 256 about 12%.

## Age and size

`go test ./internal/shard/coinset -run - -bench Swap -benchtime 1000000000x -coins 50000000` makes a billion swaps (a removal,
an addition, and their share of journal and images):

| swaps | ns a swap, in each tenth of the run | table, bytes a coin | process, bytes a coin | worst batch of 250 |
|---|---|---|---|---|
| 100 million | 421 394 473 513 471 442 408 435 452 431 | 36.61 | 38.16 | 12 ms |
| a billion | 462 444 405 422 399 382 423 440 459 451 | 36.62 | 38.25 | 29 ms |

The machine's load average was above 100 in both runs, so the worst batch includes waiting for a core.

Each part wastes up to a page of records and a page of index, so a smaller set costs more for each coin (38.2 bytes
at 12.5 million, 59 at one million), but by no more than about 32 MB in all. A set that shrinks reuses its
pages and does not return them. The first megabyte is on the Go heap, so a tiny set opens in 90 µs with no system call.

## Outcomes use the same table

With 16-byte records, a bitmap of rejections and indexes that double: 23 bytes an outcome, and 350 to 380 ns for a
fresh payment's miss and put, growth included. Growing by half saved 0.8 bytes and took 380 to 400.

Two things can hold up the loop. The worst batch of 256 puts that grew indexes took 6.5 ms of CPU, in a bucket of 5
million with 64 parts, so a 30-second bucket now has 128. And on this virtual machine the first touch of a huge page
takes up to 6 ms. Small pages avoid that, but made freeing that bucket take 22 ms instead of 0.7.
