# How rivals are ordered on retry

2027-01-04, from d293278 to 601c705. The second part is current.

Today they take turns by rank: see [the second part](#second-part-ranks-and-reservations). The first part is about
the random rests that came before.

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
| **waves**: a coordinator retries its resting payments together, at a random moment within 40 ms, and on later tries within 480 | `e31ad2b` |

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

A payment that only awaits its coin has no rival, and [no longer takes the long rest](earlier-leader-rules.md#fitting-the-loss-of-two-sites-into-two-seconds).

It is still chance, not a bound. With spread leaders the tail touches 2 s, and a longer run would
probably exceed it. With more coordinators than rivals, waves are no better than separate rests.

# Second part: ranks and reservations

## The problem

Chance assumes that rivals stop coming. A wallet with 14 coins sent 560 doomed payments a second, each naming one
real coin and one that did not exist. Each locked its real coin for a round before it was rejected. The wallet's valid
payments wanted all 14 coins, never found them free together, and were retried for as long as the attack lasted. That
held up the sealing of every outcome. With 1,100 large payments it also filled the room for large payments: from the
fourth second on, none of 50 honest ones a second got in, and the retries sent 2 to 2.8 GB a second between the sites.

## The options

Only the one that we chose was built. The others were set aside on paper.

| option | why not |
|---|---|
| Wound-wait: an older attempt aborts the holder | A vote of yes is part of a confirmation that a shard cannot see, so it can never be taken back. |
| Wait-die: the shard delays an older attempt's vote until the hash is free | Votes would no longer come a batch at a time, and a vote's audit number would be fixed later than its place in the log. |
| Give up after some attempts, and answer "try again" | It bounds doubt, but gives nobody a turn, and valid rivals could all lose. |
| Reservations with a lease | A rejected payment would block its rivals until the lease ran out. |
| Reservations that last until their batch closes | A batch stays open for any other payment's stalled shard. |
| **Reservations that a Resolve ends, like locks** (`772d786`) | Chosen. Horizons, successors and checkpoints already deal with whatever needs a Resolve. |

[The architecture](../docs/architecture.md#when-payments-want-the-same-coin) gives the rule. It made the waves and the
vote *early* unnecessary. Three details came from attacking it:

- **Strict order of arrival is too slow.** A client can send 2,000 payments of which each shares a coin with the one
  before. By arrival they finish one after another, and the line grows faster than it moves. So age counts only in
  periods of four seconds, and a keyed hash orders the payments within one. The 2,000 then finish within 20 rounds.
  The four seconds were reasoned, not tuned: a period must outlast the longest line that it can hold.
- **A reservation also bars the payment that would make the coin.** In a chain of unconfirmed spends, each payment stages
  the next one's input again with every attempt, so the chain took a round for each link. Now a child of earlier rank keeps its
  parent away for a round, finds its input absent and is rejected, as the guarantees always allowed.
- **The Resolve and the next Prepare share one message.** If a retry let go at its first vote of busy, a newcomer would
  take the coin before the next attempt.

Each has a story, and a planted bug that the story catches.

## Under attack

`go test -v ./internal/lab/scale`, in the simulated world. Every honest payment, small or large, was confirmed within
the second in which it was sent.

| attack | longest doubt |
|---|---|
| doomed payments on 14 coins, and 40 valid ones | 0.4 s; before, for as long as the attack lasted |
| the same with 1,100 large ones; with 132,000 small ones | 0.3 s; 0.3 s |
| 1,000 a second with spread leaders, each sharing a coin with the next | 1.1 s |
| the same with a doomed rival for each new coin | 1.5 s |
| each sharing coins with the next twenty | 2.1 s |
| each spending the last one's output | 1.2 s |

## Without an attacker

`BenchmarkRivals`, as in the first part. Waits are in ms.

| leaders, rivals in a set | waves: p99 | longest | over 2 s | ranks: p99 | longest | over 2 s |
|---|---|---|---|---|---|---|
| gathered, 2 | 412 | 848 | 0 | 375 | 454 | 0 |
| gathered, 10 | 455 | 1023 | 0 | 339 | 613 | 0 |
| gathered, 50 | 827 | 1038 | 0 | 522 | 614 | 0 |
| spread, 2 | 812 | 1072 | 0 | 572 | 733 | 0 |
| spread, 10 | 1265 | 2226 | 6 | 917 | 1132 | 0 |
| spread, 50 | 1489 | 2164 | 45 | 930 | 1091 | 0 |

Real processes ran the `conflict` workload at 10,000 a second for 10 s, on eight cores of a busy machine. Each cell is
the range of six runs, which alternated. The peak rate was not measured again.

| | rivals' p99 | longest rival | others' p99 | bytes between sites for each payment |
|---|---|---|---|---|
| gathered, waves | 288 to 355 | 683 to 897 | 170 to 214 | 1,445 to 1,467 |
| gathered, ranks | 269 to 296 | 349 to 501 | 167 to 210 | 1,466 to 1,484 |
| spread, waves | 864 to 1030 | 1261 to 1417 | 245 to 285 | 1,625 to 1,645 |
| spread, ranks | 714 to 787 | 839 to 975 | 243 to 328 | 1,648 to 1,678 |

In the first six pairs the others' p99 was worse with ranks in five, and we suspected a cost. With the order of each
pair reversed it was worse in two of six, so we put it down to the machine. Retries come sooner and carry their ranks,
which costs this workload 1 to 2% more bytes.

Uncontested payments cost what they did: 1,342 bytes between sites before and after (`BenchmarkLeaders`), and 311, 329
and 320 ns for each hash at a shard before, against 318, 298 and 274 after (`BenchmarkApply`).

## What is left

- The bound for a payment that is not the oldest rests on random order, and has no proof for every pattern.
- A payment whose output is already in the set while its inputs exist is retried for ever (trap 4). No client can make
  one, but a validator that lies can.
- A validator waits three seconds for an answer, so it does not hear of the retries of a payment that takes longer.
  The count also starts again under a new leader.
