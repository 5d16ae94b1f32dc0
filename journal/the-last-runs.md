# The last runs on separate machines

2027-01-10. Current. It answers [the last questions](climbing.md#the-last-questions) of the climb.

All servers had eight cores with IFMA, on the `reference` network. Their packets went through a tunnel that can use one core of each machine. No answer was wrong in any run.

## The brief's size: fa8a9159

Fifteen servers held 800 million coins, and packets had 1,500 bytes. Each run had 75 s of `payday` at 170,000 a second: `robbed-some` from 20 s for 15, and `robbed-two-sites` from 40 s for 12.
Every payment settled, none took two seconds, and the audits balanced, in 10 to 14 s. [The performance page](../docs/performance.md#the-national-size) has the three runs. The hosts took 4.5, 6.3 and 6.4 of the servers' 120 cores.

In the first run, five leaders moved two seconds into the step from idle, two of them by eviction. We did not trace that. In the third the median was about 200 ms before any fault, where the others had 162 to 184.

A fourth run had `overload`, or 510,000 a second, for 20 s. It settled 324,000 a second meanwhile, with three elections in all, and every payment in the end. The longest waited 22 s.
The leading machines sent the 1 Gbit/s that their tunnels carry. The best single seconds settled about 400,000, and the backlog then cleared at 247,000, **so 90% of the best rate and no election are both missed.**
f58f2538 had collapsed under the same load, through 28 elections.

### Where the time goes

This is the second run. The typical payment took 193 ms, and the slowest 1% 736. The limit is 88: the mean round trip to the coordinator's leader, and one to its nearest majority. Server CPU was 95 µs, where the limit is 8.5.

| stage, in ms | mean | typical | slowest 1% | mean of the median node | 90% | last |
|---|---|---|---|---|---|---|
| validator: queue | 0.6 | 0.6 | 12.0 | 0.7 | 1.0 | 1.4 (validator-2-b) |
| validator: verify | 12.8 | 13.6 | 34.3 | 12.9 | 13.8 | 14.7 (validator-2-b) |
| validator: stamp | 1.8 | 1.5 | 9.6 | 1.6 | 3.1 | 3.1 (validator-1-a) |
| validator: settle | 176.1 | 150.8 | 637.7 | 183.8 | 204.8 | 206.6 (validator-2-e) |
| coordinator: start | 11.9 | 9.2 | 118.4 | 9.4 | 15.0 | 15.0 (coordinator-0-a) |
| coordinator: votes | 92.7 | 71.9 | 322.6 | 91.2 | 100.8 | 100.8 (shard-1) |
| coordinator: quorum | 60.9 | 54.0 | 171.1 | 52.7 | 78.4 | 78.4 (coordinator-0-a) |
| coordinator: witness | 20.1 | 20.1 | 39.4 | 20.5 | 24.3 | 24.3 (coordinator-1-d) |
| coordinator: apply | 1.3 | 0.9 | 9.4 | 1.2 | 1.6 | 1.8 (coordinator-1-c) |
| coordinator: disk | 1.3 | 0.6 | 14.3 | 0.8 | 2.5 | 2.5 (coordinator-1-c) |
| shard: quorum | 63.4 | 56.4 | 192.9 | 54.5 | 103.2 | 103.2 (shard-1-a) |
| shard: witness | 0.1 | 0.5 | 2.8 | 0.1 | 0.1 | 0.1 (shard-0-c) |
| shard: apply | 1.7 | 1.5 | 8.0 | 1.7 | 2.1 | 2.1 (shard-0-c) |
| shard: disk | 0.8 | 0.6 | 7.4 | 0.5 | 1.6 | 2.0 (shard-0-b) |
| the rest: generator, client, and the second site's word | 32.4 | | | | | |

| of a machine | median | 90% | last |
|---|---|---|---|
| computing, % | 9.3 | 13.2 | 18.1 (c2) |
| in the kernel, mostly sending, % | 10.3 | 13.5 | 17.5 (c2) |
| waiting for the disk, % | 1.1 | 2.6 | 2.6 (d1) |
| taken by its host, % | 2.1 | 21.7 | 29.9 (b3) |
| idle, waiting for messages, % | 74.7 | 85.0 | 86.1 (e1) |
| its worst node's loop was held up, % | 0.2 | 2.3 | 3.0 (d1) |
| sent, Mbit/s | 56.0 | 249.1 | 253.0 (c1) |

The machines mostly waited for messages. The slowest payments were those in flight as the two sites vanished, whose new coordinators confirmed after 0.7 s, one of them on the robbed machine.

## The large size: 0834a1ac

A hundred servers held 8 billion coins in `init`'s layout, with 16 shards and validators, 20 coordinators and 4 checkers at each site. Forty generators sent the load, packets had 9,000 bytes, and clients gave up after 10 or 15 s. Each figure is one run.

### `phones` for ten minutes

There were 200 providers, and not 10,000, which would need about seventy generators. Two generators were not ready in time, so **the load was 950,000 a second.** The others ran up to 2.9 s late.
The hosts took 131 of the servers' 800 cores, and up to 188. Server CPU was 187 µs a payment.

| seconds | what happened | p50; p99, ms | longest wait, s | over 2 s, and given up | a sale's p50; p99, ms |
|---|---|---|---|---|---|
| 0 to 10 | the step from idle | 384; 1,830 | **2.8** | 0.7% | |
| 10 to 40 | no fault | 313; 617 | 1.8 | none | 627; 1,145 |
| 40 to 91 | an audit, which balanced | 313; 544 | **2.4** | 5 payments | 627; 1,004 |
| 91 to 170 | no fault | 307; 643 | **4.4,** as the next fault began | 0.007% | |
| 170 to 230 | `robbed-some` | 350; 1,164 | **4.4** | 0.2% | 745; 3,532 |
| 258 to 380 | `two-sites` | 688; **never** | | **11%, and 3.2%** | |
| 380 to 495 | the sites returned | 716; **never** | | **18%, and 3.7%** | |
| 495 to 600 | all five sites, and an audit of 61 s, which balanced | about 340; 790 | **2.2** | 39 payments | 700; 1,728 |

The closing audit balanced too, in 33 s. The status took 4.9 s when idle, 6.0 under load and 13 in the trouble, and was right each time.

- **An audit no longer shows in the waits,** of payments or of sales. A shard's loop took 0.30 of a core, and 0.47 during the audit, on average over nine replicas. It had taken 0.43 and 0.84. The client's window changed too, and we did not time the two apart.
- **With two sites lost, `phones` does not hold.** Shards stalled ten times, for up to about 20 s. We looked at five. In each, the host had taken 4.6 to 5.4 of the eight cores from one of that shard's three remaining machines, and every quorum needs all three.
  A shard's host spends 0.4 to 0.8 of the tunnel's one core on this load with all five sites, so we infer that the robbed machine could not carry its packets.
- The returning shards took from 49 s to over three minutes to vote again, and half took over a minute. Until then their groups had the same three replicas.

### `retail` through the loss of two sites

The same machines then ran a new cluster, with `retail` from one provider at a million a second, for 290 s. The hosts took 99 cores, and up to 153. The slowest generator ran 2.0 s late.
**All 290 million payments settled.** The p50 was 328 ms and the p99 870, and 0.044% took over two seconds. There were 64 elections.

| seconds | what happened | p50; p99, ms | longest wait, s | over 2 s |
|---|---|---|---|---|
| 0 to 10 | the step from idle | 318; 1,689 | **4.0** | 38,045 |
| 10 to 20 | no fault | 318; 752 | 1.8 | 0 |
| 20 to 50 | `robbed-some` | 291; 806 | 1.996 | 0 |
| 50 to 58 | no fault | 294; 1,100 | **2.1** | 88 |
| 58 to 65 | two sites vanished | 360; 1,235 | **2.2** | 762 |
| 65 to 180 | three sites | 345; 576 | 1.7 | 0 |
| 180 to 290 | the sites returned | 320; 870 | **4.05** | 88,327 |

The late payments of the return came in two bursts, while machines sent up to 1.2 Gbit/s to replicas that were catching up. That is all that a tunnel carries. We did not trace them further.

#### Where the time goes

The typical payment took 328 ms, where the limit is 92. Spread leaders add a trip to the shard's leader, and one for the second site's word. Server CPU was 95 µs, with two sites' loading, which is what the brief's size took on such machines. The limit is 8.5.

| stage, in ms | mean | typical | slowest 1% | mean of the median node | 90% | last |
|---|---|---|---|---|---|---|
| validator: queue | 0.3 | 0.5 | 6.1 | 0.3 | 0.5 | 0.9 (validator-2-d) |
| validator: verify | 33.9 | 36.8 | 50.0 | 34.3 | 35.7 | 36.5 (validator-1-b) |
| validator: stamp | 11.9 | 9.1 | 56.9 | 11.7 | 14.6 | 20.3 (validator-2-d) |
| validator: settle | 259.7 | 241.6 | 717.7 | 257.8 | 271.6 | 276.0 (validator-11-a) |
| coordinator: start | 22.5 | 18.5 | 102.1 | 22.3 | 28.5 | 35.6 (coordinator-3-b) |
| coordinator: votes | 148.1 | 143.0 | 305.8 | 148.4 | 161.4 | 172.6 (shard-14) |
| coordinator: quorum | 74.1 | 69.5 | 184.7 | 71.5 | 90.2 | 102.3 (coordinator-1-d) |
| coordinator: witness | 19.1 | 17.4 | 59.5 | 18.6 | 25.9 | 66.1 (coordinator-9-c) |
| coordinator: apply | 1.2 | 0.7 | 9.7 | 1.1 | 1.6 | 2.0 (coordinator-0-e) |
| coordinator: disk | 1.7 | 0.8 | 15.9 | 1.4 | 2.6 | 3.0 (coordinator-3-b) |
| shard: quorum | 77.8 | 72.4 | 189.0 | 70.3 | 95.8 | 98.0 (shard-8-e) |
| shard: witness | 0.2 | 0.5 | 4.3 | 0.2 | 0.5 | 0.6 (shard-0-c) |
| shard: apply | 3.5 | 3.2 | 21.2 | 3.3 | 4.5 | 8.3 (shard-14-a) |
| shard: disk | 1.0 | 0.6 | 10.8 | 0.9 | 1.7 | 2.7 (shard-12-d) |
| the rest: generator, client, and the second site's word | 44.9 | | | | | |

| of a machine | median | 90% | last |
|---|---|---|---|
| computing, % | 7.9 | 13.2 | 18.1 (b19) |
| in the kernel, mostly sending, % | 12.6 | 18.4 | 23.4 (e17) |
| waiting for the disk, % | 0.5 | 1.0 | 1.5 (b17) |
| taken by its host, % | 10.6 | 25.2 | 34.5 (d3) |
| idle, waiting for messages, % | 67.5 | 78.7 | 89.2 (a10) |
| its worst node's loop was held up, % | 0.9 | 3.0 | 4.7 (d3) |
| sent, Mbit/s | 122.3 | 237.1 | 297.9 (d2) |

The median machine was idle for two thirds of the run, and spent more time in the kernel than on payments. The last nodes led while a backlog cleared, or were on machines whose hosts took most.

### The highest rate

That cluster ran on, with no fault. It first took these steps, and no payment took two seconds.

| offered a second | for, s | p50; p99, ms | longest wait, s |
|---|---|---|---|
| 1,000,000, from idle | 10 | 289; 572 | 1.8 |
| 1,300,000 | 20 | 305; 592 | 1.5 |
| 1,600,000 | 20 | about 304; 490 | 1.3 |
| 1,900,000 | 20 | 310; about 580 | 1.4 |
| 2,200,000 | 15 | 332; 659 | 1.7 |

It then rested, and was offered 2.2 million a second from idle, for five minutes, and more after that. The closing audit, of all three loads on this cluster, balanced in 26 s.

| offered a second | seconds | settled a second | p50; p99, ms | longest wait, s | given up after 10 s |
|---|---|---|---|---|---|
| 2,200,000, from idle | 0 to 155 | 2,070,000 | **5,222; never** | | **5.7%** |
| 2,200,000 | 155 to 300 | all | 326; 617 | 1.9 | none |
| 2,800,000 | 300 to 315 | all | 379; 928 | 1.9 | none |
| 3,400,000 | 315 to 330 | 2,610,000 | **2,406; 9,113** | | **0.5%** |
| 4,400,000 | 330 to 345 | 2,580,000 | **8,857; never** | | **33%** |

**So no rate above a million has held for five minutes.** The cluster carries about 2.8 million when it has no backlog, and about 2.1 to 2.6 with one, so the backlog of the step took 155 s to clear.
We should have begun that run with a ramp. Offered 4.4 million, it settled 92% of the 2.8, for 15 s. The run had 66 elections, and three generators were too busy to send 275,000 of their payments. The hosts' share was not recorded.

## The aims

| aim at the large size | measured | |
|---|---|---|
| `phones` for ten minutes, with an audit: p99 400 ms, and none over 2 s | With all five sites and no fault, the p99 was 544 to 800 ms, and a few payments took over 2 s. | **missed** |
| the same through `robbed-some` and `two-sites` | 4.4 s, and it did not hold on three sites. `retail` took 2.0 and 2.2 s, and 4.05 as the sites returned. | **missed** |
| server CPU at most 1.5 times the brief's size's | 95 µs for `retail`, against 92 to 100 for `payday`. 187 for `phones`, against 130 at f58f2538. | met |
| twice the machines carry 1.9 times the rate | The limit of forty machines was never found. | not shown |
| offered twice what it can carry, it settles 90% | 92%, at 1.6 times, for 15 s | not shown |
| an audit takes under 60 s, and adds under a tenth to the p99 | 26 to 33 s when idle; 51 and 61 s under load, with no rise | met |
| the status takes under 2 s | 4.9 to 6.0 s | **missed** |
| 3.4 million a second | 2.8 million for 15 s | **missed** |

## What stands in the way

1. **With three sites, each quorum needs every machine of its group.** Of sixty machines, the hosts always take half or more of some. `retail` leaves such a machine enough, and `phones` does not.
   Its look-ups and its providers' streams raise the median machine's time in the kernel from 13% to 20% of its eight cores. Validators on hosts of their own, or [confirmations that need no look-up](offline-confirmations.md), would take that away. Neither has been tried.
2. **Catching up competes with payments** for a machine's one gigabit, and cost 4 s.
3. **A backlog costs up to a quarter of the capacity,** beside its refusals, repeats and elections. So a step from idle costs seconds, and near the limit minutes.
4. **Every change of leader is a slow second for all.** There was one about every six seconds, apart from the loss of the sites. That keeps the p99 at 550 to 900 ms, where calm seconds have 400 to 500.
