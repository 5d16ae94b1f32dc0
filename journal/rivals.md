# How rivals are ordered on retry

## The problem

A payment that finds a coin locked is never rejected for it: it releases what it holds and tries
again. Rivals over several coins can each take one and all fail, and the locks of a failed attempt
last a round longer, to trip the next. They have different home coordinators, and a shard sees only
hashes, so nobody knows who the rivals are. Each must have its answer within 2 s.

## The rules

| rule | commit |
|---|---|
| **at once**: no rest | `757e94a`, linked with `trial=at-once` as in [rounds.md](rounds.md) |
| **by tag**: a rest of up to 320 ms in proportion to the payment's tag, the same each time, so that the lowest comes first | `757e94a`, `trial=by-tag` |
| **doubling**: a random rest, whose bound doubles from 40 to 640 ms. The first version. | `757e94a` and `59d96ad`, as they are |
| **wide**: random, with bounds of 40, 320, 320, 320 and 640 ms | `8ce1244` |
| **waves**: a coordinator retries its resting payments together, at a random moment within 40 ms, and on later tries within 480 | `e31ad2b`, and today |

## On real processes

```
kestrel-lab bench --local --wan reference --workload conflict --rate 170000 --coordinators 2 --shards 4 --duration 8s --patience 8s --json
```

Three runs of each on a quiet 32-core machine. No set ever had two winners. Waits are in ms.

| 8 s, 136,000 rivals | rivals' p99 | longest rival | rivals over 2 s | others' p99 | CPU, µs a payment |
|---|---|---|---|---|---|
| at once | 397, 395, 422 | never | 126, 159, 130 | 230, 234, 246 | 121, 124, 122 |
| by tag | 618, 659, 618 | 725, 957, 815 | 0 | 226, 264, 248 | 108, 110, 109 |
| doubling | 445, 403, 419 | 1247, 1477, 1213 | 0 | 256, 237, 245 | 110, 108, 108 |

At once livelocks: 3 to 9 sets in each run had no winner after 8 s. By tag has the shortest tail,
but makes every loser wait. It also leaves two rivals with neighbouring tags in step for ever,
unless a third comes between them, and this workload, with ten in each set, cannot show that.

Doubling passed, but 1.5 s in a run of 8 s is too near the limit. We guessed that its early rests
were too short to be of use, and tried wide. The guess was wrong: the tail hardly moved.

| 20 s, 340,000 rivals | rivals' p99 | longest rival | rivals over 2 s | others' p99 |
|---|---|---|---|---|
| doubling | 467, 486, 405 | 1391, 1595, 1421 | 0 | 275, 288, 238 |
| wide | 451, 515, 445 | 1727, 1373, 1177 | 0 | 259, 294, 259 |
| waves | 486, 400, 376 | 1077, 913, 1117 | 0 | 272, 235, 219 |
| **8 s, `--leaders spread`** | | | | |
| doubling | 883, 998, 858 | 3252, 3497, 3440 | 56, 99, 53 | 326, 389, 330 |
| wide | 928, 954, 915 | 2785, 3042, 2823 | 31, 69, 50 | 336, 366, 328 |
| waves | 1011, 928, 1005 | 1992, 1594, 1906 | 0 | 286, 277, 309 |

Doubling and wide alternated. Waves ran ten minutes later, when the machine's host was taking less
CPU from it, which may account for the last column. Plain `retail` then had a p99 of 206, 221 and
254 ms, so by the medians the others wait 6% longer beside the conflicts.

## In the simulated world

```
go test ./internal/lab/scale -bench Rivals -benchtime 1x
```

No host disturbs this one. It has 50,000 rivals, each wanting two of its set's three coins, on 4
coordinators and 8 shards. Doubling was measured by putting its rule back by hand.

| leaders, rivals in a set | doubling: p99 | longest | over 2 s | waves: p99 | longest | over 2 s |
|---|---|---|---|---|---|---|
| gathered, 10 | 345 | 1067 | 0 | 364 | 834 | 0 |
| gathered, 50 | 1294 | 2846 | 56 | 817 | 1067 | 0 |
| spread, 10 | 1706 | 2814 | 128 | 1316 | 2007 | 2 |
| spread, 50 | 3020 | "try again" | 4,638 | 1423 | 1958 | 0 |

A draft of waves, which differed only in its random draws, had 81 over 2 s in the last row.

## The choice: waves

No schedule of separate rests helped, because the trouble is the number of contenders. But there is
an order to be had for nothing: every shard takes a batch in the same order, so the first of the
rivals in a batch meets none of the others' locks. Retrying together leaves one
contender for each coordinator, however many rivals there are.

A payment that only awaits its coin has no rival, and [no longer takes the long rest](failover.md).

It is still chance, not a bound. With spread leaders the tail touches 2 s, and a longer run would
probably exceed it. With more coordinators than rivals, waves are no better than separate rests.
