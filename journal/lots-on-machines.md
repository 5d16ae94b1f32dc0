# Lots and columns on separate machines

2027-01-10. Current. It follows [where the time goes](where-the-time-goes.md).

## The question

On fifteen noisy machines, `robbed-two-sites` collapsed because the loop of a coordinator's leader was full. One quiet machine has no tunnels and no hosts that take cores, and never showed that.
With lots, columns and hints, at the brief's size: does that fault still collapse, where does a payment wait now, are fewer groups better, and how long does an audit take?
Each site now has two generators, since one ran late.

## The first run: 60cb0e3e

Fifteen servers of eight cores and ten generators of six, with AVX-512 IFMA, on the `reference` network with 1,500-byte packets. Each site had three validators, three checkers, two coordinators and three shards,
with 800 million coins. `payday` came due at 170,000 a second, and clients gave up after 25 s. The hosts took 19.5 of the servers' 120 cores, and up to 68% of one machine. It is one run. No answer was wrong, and the audit balanced, in 28 s.

| seconds | what happened | settled a second | waits |
|---|---|---|---|
| 0 to 6 | the step from idle; two groups left a machine that had half its time | 18,000, 91,000, 103,000, and then over 200,000 | 3.0 s at most |
| 7 to 28 | no fault | all | p50 about 300 ms, and each second's p99 400 to 550 |
| 30 to 50 | `robbed-two-sites` | 170,000 | **2.5 s** at most, where it used to collapse |
| 50 to 97 | the two sites returned, and took 5 to 47 s to load and catch up; `overload` from 80 to 95 | **56,000 to 139,000,** but for the first three seconds | **given up** |
| 101 to 108 | coordinator-0 had a new leader | 206,000 to 261,000 | |
| 109 to 119 | blame and evictions, amid that backlog | none for three seconds | |

**The leaders' loops are no longer the limit. The windows are.** From second 52, the only majority of one shard had two machines that lost 53 and 68% of their time, and that shard's quorum took 230 ms, where others took 90.
Machines were about 70% idle, and leaders sent 200 Mbit/s on links that carry 1,000. Payments waited to start, 519 ms on average at coordinator-0-d. The rate stayed low after every replica was back, and doubled when that leader was replaced.
So a slow quorum shrinks a window, where the same rate needs a larger one.

Nine generators ran at most 1.1 s late, and one 9 s.

## The second question

The simulator now shows that spiral, and a cure (bug 4200), but it has passed before where machines failed. Do the sites return without a collapse, and does an overload's backlog drain without elections?

The next runs were of 38b8ac58 with that cure (bbef68d8) and [the rules for a backlog](load-and-leaders.md) (to ce6a6d5e), on fresh machines of the same kind. The hosts took 22 of the servers' 120 cores, and up to 56% of one machine.
No answer was wrong, and both audits balanced. That of 800 million coins took 23 s.

| seconds | what happened | settled a second | longest wait | elections |
|---|---|---|---|---|
| 0 to 5 | the step from idle | 47,000, 121,000, and then about 200,000 | 1.7 s | 0 |
| 5 to 24 | no fault; the p50 was about 290 ms. At 15 s a machine's two leaders were evicted, and blame moved the other three | all | 1.6 s | 5 |
| 25 to 45 | `robbed-two-sites`; the p50 was about 450 ms | 169,000 | **2.49 s;** 7,634 payments of this row and the next took over 2 s | 5 |
| 45 to 94 | the sites returned, and took 31 s to catch up; one eviction | 170,000 | **2.00 s** | 2 |
| 95 to 102 | `overload` | 202,000 to 330,000 | | 3 |
| 103 to 113 | its last two seconds, and its backlog | **15,000 to 110,000** | **2.3 million given up** | 15 |
| 114 to 140 | the rest of that backlog | 90,000 to 321,000 | | 1 |

**The spiral is gone,** in one run. The loss itself costs 0.9 s until the new leaders confirm, and the rest is its backlog: the next two seconds settled 159,000 and 138,000, and only the third 291,000.
**An overload still ends terms.** Its first hand-over came after 7.7 s, when leaders sent about 800 Mbit/s and one took its losses for a lossy link. Blame then moved every group, and each new leader began with cold connections and a backlog.

### Where the time goes

This is the whole run of 145 s, with its troubles, so means and tails are those of the overload. The typical payment took 525 ms, where the limit is 89: the mean round trip to the leader, and one to its nearest majority.
Server CPU was 107 µs a payment, where the limit is 8.5. A payment was verified 1.10 times, and stamped 1.11.

| stage, in ms | mean | typical | slowest 1% | mean of the median node | 90% | last |
|---|---|---|---|---|---|---|
| validator: queue | 114.7 | 2.4 | 1376.7 | 112.7 | 142.6 | 163.9 (validator-0-c) |
| validator: verify | 21.3 | 18.9 | 73.7 | 19.3 | 32.2 | 41.5 (validator-0-c) |
| validator: stamp | 5.3 | 2.8 | 44.4 | 4.0 | 11.4 | 12.6 (validator-2-a) |
| validator: settle | 812.5 | 396.2 | 11522.4 | 807.0 | 948.0 | 1009.5 (validator-2-b) |
| coordinator: start | 162.2 | 24.9 | 2182.4 | 78.8 | 451.9 | 451.9 (coordinator-1-e) |
| coordinator: votes | 239.7 | 214.0 | 871.9 | 238.6 | 242.9 | 242.9 (shard-2) |
| coordinator: quorum | 108.1 | 84.6 | 387.8 | 94.8 | 231.2 | 231.2 (coordinator-0-c) |
| coordinator: witness | 23.1 | 19.5 | 104.8 | 21.7 | 34.9 | 34.9 (coordinator-0-d) |
| coordinator: apply | 2.1 | 0.9 | 19.4 | 1.8 | 3.0 | 4.0 (coordinator-0-c) |
| coordinator: disk | 2.0 | 0.8 | 21.1 | 1.3 | 4.6 | 5.1 (coordinator-1-a) |
| shard: quorum | 127.9 | 108.7 | 438.5 | 103.4 | 171.8 | 177.5 (shard-1-a) |
| shard: witness | 20.7 | 18.8 | 74.0 | 20.1 | 25.9 | 26.7 (shard-1-d) |
| shard: apply | 4.6 | 3.4 | 29.2 | 4.0 | 7.5 | 8.5 (shard-1-c) |
| shard: disk | 1.6 | 0.7 | 19.3 | 1.1 | 3.9 | 5.9 (shard-0-a) |
| the rest: generator, client, and the second site's word | 1152.8 | | | | | |

| of a machine | median | 90% | last |
|---|---|---|---|
| computing, % | 10.7 | 14.2 | 16.1 (d2) |
| in the kernel, mostly sending, % | 13.7 | 15.5 | 17.3 (c1) |
| waiting for the disk, % | 0.8 | 1.2 | 1.2 (a2) |
| taken by its host, % | 12.8 | 48.2 | 55.9 (a3) |
| idle, waiting for messages, % | 60.5 | 72.6 | 74.9 (e3) |
| its worst node's loop was held up, % | 0.9 | 4.6 | 6.4 (a3) |
| sent, Mbit/s | 82.7 | 225.7 | 226.4 (b1) |

The machines still mostly wait. The last nodes were on machines whose hosts took half their time, or led during the overload.

### `phones` at the peak collapses

The same machines then ran `phones` at 170,000 a second, with 50 providers, 40 million coins, and `two-sites` from 25 to 35 s. The hosts took 26.5 cores. No answer was wrong, and the audit balanced.
**It settled 114,000 a second, through 36 elections, and 1.6 million payments were given up.** It was already behind from the step from idle, long before the fault. Server CPU was 196 µs a payment.

Machines were still half idle. From second 4 to 10, a machine that led one shard sent 522 Mbit/s, against 270 under `payday`, and validators took about a core each, against 0.3 to 0.6. Shards' quorums took 168 ms on average.
Each look-up is logged and sent to four followers, and is asked at two sites. We have not separated that from the copies that 50 clients send of late payments.

## What stands in the way

1. **Load still ends terms** once a leader's link is nearly full, and blame spreads one hand-over to every group.
2. **A new leader's first two seconds,** and those of a step from idle, carry less than the usual load.
3. **Look-ups go through the shards' logs.** [Confirmations that a payee checks offline](offline-confirmations.md) would need none.
4. **An audit takes 23 to 28 s,** where the aim is 15. It took 47 to 53. Three shards of 267 million coins also take about 15 s to load, and lengthen a site's return.

## On one machine

1952eb96 and 7c7205e6 took turns on a 32-thread EPYC without IFMA, with `payday` at 170,000 a second for 12 s, and links of 1,224 Mbit/s. No answer was wrong, and every audit balanced.
The host was not quiet, and took more from 1952eb96 in the first set, so the ratio of 0.8 flatters the new code. The second set gives 0.87. The aim is 0.6.
This machine was also slower than the last: 1952eb96 took 62 to 64 µs there.

| | 1952eb96 | 7c7205e6 |
|---|---|---|
| no fault: cores that the host took | 3.5, 1.9, 1.2 | 0.6, 0, 0.1 |
| p50; p99, ms | 902, 261, 258; 1,491, 458, 467 | 219, 210, 213; 467, 493, 338 |
| server CPU, µs | 87.3, 79.0, 78.3 | 64.5, 59.9, 63.8 |
| of which validators | 25.3, 25.1, 24.8 | 23.6, 21.3, 23.4 |
| checkers | 15.8, 14.0, 13.9 | 10.0, 9.4, 10.0 |
| coordinators | 21.7, 18.1, 17.9 | 14.5, 13.6, 14.3 |
| shards | 23.7, 21.2, 21.1 | 15.8, 15.0, 15.5 |
| `two-sites`: cores that the host took | 2.8, 0.7, 0.9 | 0.7, 1.4, 0.1 |
| longest wait, ms | 15,517, 4,268, 1,882 | 1,380, 1,363, 1,354 |
| the second set, no fault: cores that the host took | 5.2, 6.9, 6.1 | 8.0, 7.5, 7.3 |
| longest wait, ms | 6,583, 974, 1,271 | 1,494, 852, 2,631 |
| server CPU, µs | 101.7, 80.2, 79.2 | 69.9, 70.3, 66.2 |

Validators gained least, and are now over a third of the cost. Coordinators and shards cost more here than in their own benchmarks.

### One coordinator and one shard

The aim is 500,000 a second for a minute, with a p99 under 500 ms. We tried 350,000 for 8 s, with `retail --ahead` and a patience of 4 s, and **that is already too much for 32 threads without IFMA.** No answer was wrong.

| | a3b41ce9 | 03839f2d |
|---|---|---|
| cores that the host took | 1.5, 3.8, 4.9 | 4.7, 1.8, 0.1 |
| thousands settled a second | 24, 85, 119 | 197, 294, 350 |
| p99, s | given up | given up, 3.0, 1.2 |
| server CPU, µs | 514, 149, 125 | 71, 54, 51 |
| the demo: its mint; its other payments, ms | 1,301 to 1,423; 283 to 311 | 2,180 to 2,210; 434 to 493 |

At 51 µs, 500,000 a second would need 25 cores for the servers alone. The demo's payments are slower because each now waits for its wallet's turn.
