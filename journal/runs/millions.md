# Millions of payments a second

2027-01-08.

## The questions

1. Does twice the layout carry at least 1.8 times the rate? One 32-core machine gives out at about 450,000 a second, which the smallest layout with spread leaders
   passes. That layout has five groups of each kind on 80 cores, so the question takes 160 cores, and generators.
2. If so, do 400 cores carry 3.5 million a second for five minutes, with a billion coins and through the loss of two sites?

**The first was not shown, so the second was not run.** By the costs below, 3.5 million a second does not fit 400 such cores with two sites lost.

## Method

Machines had four cores with AVX-512 IFMA, and shared their hosts, which took a fifth to a third as much processor time as the servers used. Their traffic went through tunnels on their own cores.
The network was `reference`, with **packets of up to 60,000 bytes**. The load was `retail`, from 15 or 20 more machines, in rising steps of 5 to 8 s. Leaders were spread, and a shard had 40 million coins.
No host ran both a validator and a checker. Each figure is from one run. No answer was wrong, and every audit balanced, but we did not wait for the audit of the third run.
One generator's record is missing from the first and the third, so their settled rates and costs are scaled by 15/14.

## Doubling

| | commit, processor | cores | validators a site, coordinators, shards | p50 / p99 in ms, at thousands a second | most settled in a step | at the highest step | elections |
|---|---|---|---|---|---|---|---|
| 1 | `72bc37c3`, Zen 5 | 80 | 2, 5, 5 | 300: 202 / 262; 450: 230 / 368; **600: 306 / 586** | 583,000 | 207,000 of 900,000 | 59 |
| 2 | the same | 160 | 4, 10, 10 | 600, from idle: 376 / 2,944; 900: 360 / 1,344 | 848,000 | 567,000 of 2,400,000 | 275 |
| 3 | the same | 160 | 3, 5, 5 | 600: 237 / 477; 750: 323 / 1,030 | 961,000 | 859,000 of 1,200,000 | 9 |
| 4 | `019b0dbd`, Zen 4 | 80 | 2, 5, 5 | 300: 237 / 493; 400: 269 / 870; **500: 270 / 509**; 600: 525 / 1,869 | 678,000 | 622,000 of 800,000 | 8 |
| 5 | the same | 160 | 4, 10, 10 | **600: 272 / 614**; 800: 323 / 1,229; 1,000: 341 / 1,133 | 989,000 | 908,000 of 1,600,000 | 69 |

At the later commit, doubling gave **1.2 times** the rate with a p99 under 1 s, and **1.46 times** the most that was settled. It gave twice the rate at which nothing was refused, which is too kind a measure.

Three things stand in the way.

- **Leaders move when any one machine is slow,** and a larger cluster always has such a machine. That is [bug 501](../bugs/501-one-slow-shard-moves-every-coordinator.md). In run 5, the steps that missed 1 s each had hand-overs.
- **A coordinator's leader is full at about 200,000 a second.** Its one goroutine took 4.6 µs a payment in run 3. So more cores need more groups.
- **More groups cost more for each payment.** With 100,000 a second for each group:

| µs a payment | validators | checkers | coordinators | shards | all four | with the kernel and the tunnels |
|---|---|---|---|---|---|---|
| run 1, at 600,000 | 11.1 | 5.5 | 9.3 | 16.0 | 42 | 63 |
| run 4, at 500,000 | 12.2 | 7.8 | 11.4 | 21.2 | 53 | 76 |
| run 5, at 1,000,000 | 14.7 | 8.0 | 13.9 | 24.2 | 61 | 88 |

A cluster gave out when its busiest machine used three cores of four, and the average one two. At 63 to 88 µs, 3.5 million a second uses 220 to 310 cores, and so needs 440 to 620 with all five sites up.
That leaves out the further cost of 35 groups of each kind.

**The generators** took 19 to 25 µs a payment with the real client, so 3.5 million a second needs about 35 machines of four cores. Making and checking a payment is 7 µs of that on a quiet core, and no part of it is over a seventh.
They were never the limit before the cluster was overloaded, so we left them.

## Spread leaders on one machine

Five groups of each kind ran `payday` at 100,000 a second with `two-sites`, twice, on 18 cores at `ecebbe67`. The loss cost 1.50 and 1.56 s.
The sites' return then overloaded the machine, which was nearly full before, and waits reached **16 and 23 s**.

With bug 501 mended, at `e9ae920c` and on 20 cores, the longest waits were 1.43 s for `two-sites` and 1.77 for their return, 1.42 for `late`, and 1.68 for `thin`. Each is from one run, and in the last the host took 1.4 cores.

## The largest layouts, simulated

`BenchmarkLarge` and `BenchmarkMapAndStatus` in `internal/lab/scale` give these. The load is 100,000 a second with few coins, since the counts hardly depend on either. Every payment was confirmed.

| | five million a second | 1,000 small machines |
|---|---|---|
| validators and checkers a site, coordinators, shards | 20, 10, 50, 50 | 50, 29, 50, 70 |
| p50 / p99, ms | 169 / 220 | 186 / 229 |
| frames a second: in all; at the busiest node | 266,000; 4,200 | 383,000; 6,200 |
| pairs of nodes that exchange frames; the most peers of one node | 4,500; 74 | 7,600; 124 |
| pings for one `kestrel status`; the most from one node | 89,500; 254 | 152,400; 354 |
| the diagnosis of all reports | 31 ms | 95 ms |
| the map, of at most 8 MiB | 64 kB | 98 kB |

The auditor of 70 shards handles under 15,000 frames a second (`TestTheAuditorOfSeventyShardsHandlesFewFrames`). By the rate limit, four billion coins in 50 shards take 13 s; 400 million in ten took 10 s in run 5.

**Sockets are not simulated.** A machine with seven nodes held 4,000 in run 2, and one with six held 2,300 in run 1. They grow with the groups, so expect some thousands for each coordinator replica.
`kestrel status` took 2.9 s for the 145 nodes of run 5. Shards whose numbers are 63 apart share a window, so beyond that a slow shard holds back one other.

## A second try

The first try's machines had four cores, and each leader shared one with several replicas, so the busiest machine gave out while the average one was half idle.
The question now is whether doubling gives 1.8 times the rate once bug 501 is mended, if every machine has five cores, one coordinator replica, one shard replica, and a validator or a checker.
The smallest layout with spread leaders then has 25 machines, and its double 50.

**Doubling gave 1.3 to 1.6 times the rate, so 3.5 million a second was again not run.** The method was as above, on Zen 5, with 20 generators and steps of 10 s. The code was `2ce6888c` with
"leadership: a leader that has just been busy is not on time". No answer was wrong, and every audit balanced.

| | cores | validators a site, coordinators, shards | coins | p50 / p99 in ms, at thousands a second | most settled in a step | elections |
|---|---|---|---|---|---|---|
| 6 | 125 | 3, 5, 5 | 200 million | 800: 221 / 445; **1,000: 269 / 714**; 1,150: 290 / 1,830 | 1,109,000, at the highest step | 0 |
| 7 | 250 | 6, 10, 10 | 400 million | **1,300: 274 / 502**; 1,600: 291 / 1,024; 1,800: 387 / 3,085 | 1,810,000 | 1, and 10 to reach the preferred sites |
| 8 | 250 | 6, 20, 10 | a billion | **1,600: 302 / 826**; 1,800: 354 / 1,133; 2,000: 550 / 3,277 | 1,886,000 | 0 |

- **Leaders now stay put under overload.** Still, run 8 settled only 1,590,000 a second when it was offered 2,300,000.
- **The slowest coordinator's leader sets its site's rate.** In run 7, two leaders each took 1.2 cores for about 155,000 a second, while others took 0.9 for 180,000. Those two sites fell behind at 1.8 million, and site d kept up at 2.
  More machines have a slower slowest one. Run 8 tested that with twice the coordinators on the same machines, which cut the p99 at 1.8 million to about a third.
- **More groups cost more for each payment.** At 160,000 a second for each shard, the four roles took 43, 46 and 51 µs in the three runs. With the kernel and the tunnels, that was 68, 70 and 79.
- Run 8 gave out when the machines that had both a shard's leader and a validator used nearly four of their five cores. `init` does not keep those two apart.

### Five minutes

Run 8's layout was then offered 1.5 million a second for five minutes, after ten seconds at a million. Clients gave a payment up after 4 s. **The rate did not hold.** No answer was wrong, and the audit balanced.

| seconds | settled a second | the median second's p50 / p99, ms | |
|---|---|---|---|
| 10 to 130 | 1,498,000 | about 280 / 470 | The longest wait was 2.5 s. |
| 10 to 310 | 1,492,000 | 283 / 698 | The p99 of all was **3.5 s**. 30 million of 450 took over 2 s, and 2 million were given up. |
| two sites lost: the first 15 | 945,000 | | |
| and the next 20 | 1,134,000 | | |
| the 53 after their return | 833,000 | | One shard was stopped throughout, which is [bug 661](../bugs/661-a-group-waits-for-a-lagging-replica.md). |

From about second 160, the host of one coordinator's leader at site e took two of its machine's five cores. After second 200 the other sites' p99 was mostly under 1 s.
That leader had been evicted at second 89, and was handed the group back at 131, because its site is preferred. The same kind of slow leader caused [the miss at full size](full-size.md#the-fifth-run).
So the next step is to move a leader that stays overloaded while its followers have time to spare, and not to hand back to it. The best rate that has kept a p99 under 1 s is still that of a step of 10 s.
