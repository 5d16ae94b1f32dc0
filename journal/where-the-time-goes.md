# Where the time goes

2027-01-10. Current.

## The question for separate machines

One machine has no links that fill, no tunnels and no hosts that take cores away, so it cannot say where a payment waits at full size.
On the brief's fifteen machines, with 800 million coins and `payday` at 170,000 a second: which stages hold the typical payment and the slowest,
how do the machines spend their time, and what do `robbed`, `robbed-some`, `robbed-two-sites` and `overload` cost before the control is replaced?

## The machines

Fifteen servers and five generators, of eight cores each, with AVX-512 IFMA, on shared hosts. The network was `reference`, with 1,500-byte packets, through tunnels that use
the machines' own cores. Each site had two validators, two checkers, two coordinators and six shards, and leaders were gathered. Of 800 million coins, 700 million were ballast.
The commands are those of [the performance page](../docs/performance.md#on-separate-machines), and `merge --stages` prints the tables. Each figure is from one run.

## Before the new control: 8009f345

That is 1952eb96 with the stages measured. The load was 45 s, from idle. No answer was wrong, and the audit balanced, in 53 s.

| | measured | limit | how the limit is counted |
|---|---|---|---|
| the typical payment | 298 ms | 82 ms; 112 with a witness and a second site's word | the mean round trip to the leader's site, and one from there to its nearest majority |
| the slowest 1% | 1,376 ms; about 400 to 500 in a second after the fifth | 105; 125 | the same, from the furthest site |
| the last | 1,767 ms | | |
| server CPU for a payment | 107 µs: validators 24, checkers 12, coordinators 21, shards 49 | 8.5 | two checks of a signature 4.8, SHA-256 1.4, AES and copies 1.5, cache lines 0.6, disk 0.15 |

`settle` holds the coordinator's `start` and `votes`, and those hold the shard's `quorum` and `witness`. For `votes`, a node is the shard that was waited for.
Quantiles of stages are interpolated within buckets.

| stage, in ms | mean | typical | slowest 1% | mean of the median node | 90% | last |
|---|---|---|---|---|---|---|
| validator: queue | 0.4 | 0.5 | 9.7 | 0.4 | 0.7 | 1.2 (validator-1-e) |
| validator: verify | 35.5 | 38.4 | 51.4 | 35.2 | 37.4 | 37.6 (validator-1-e) |
| validator: stamp | 22.5 | 9.8 | 167.1 | 9.9 | 71.8 | 74.9 (validator-0-d) |
| validator: settle | 262.3 | 225.7 | 1242.6 | 260.3 | 297.2 | 327.8 (validator-1-e) |
| coordinator: start | 42.8 | 19.6 | 835.1 | 58.9 | 63.3 | 63.3 (coordinator-1-b) |
| coordinator: votes | 128.6 | 127.2 | 262.5 | 128.0 | 142.9 | 142.9 (shard-4) |
| coordinator: quorum | 74.6 | 70.3 | 146.9 | 77.8 | 89.8 | 89.8 (coordinator-1-c) |
| coordinator: witness | 23.2 | 20.6 | 81.8 | 23.2 | 38.2 | 38.2 (coordinator-1-c) |
| coordinator: apply | 3.3 | 2.3 | 23.3 | 3.0 | 4.0 | 6.4 (coordinator-0-d) |
| coordinator: disk | 2.6 | 0.9 | 24.8 | 1.8 | 4.0 | 10.6 (coordinator-0-d) |
| shard: quorum | 66.2 | 63.0 | 144.0 | 67.5 | 77.3 | 77.8 (shard-1-c) |
| shard: witness | 21.3 | 20.8 | 60.5 | 19.8 | 27.1 | 30.3 (shard-4-c) |
| shard: apply | 2.7 | 1.9 | 17.0 | 2.2 | 5.0 | 5.8 (shard-1-d) |
| shard: disk | 1.9 | 0.8 | 20.2 | 1.5 | 3.8 | 10.1 (shard-4-d) |
| the rest: generator, client, and the second site's word | 22.1 | | | | | |

| of a machine | median | 90% | last |
|---|---|---|---|
| computing, % | 10.1 | 18.7 | 20.7 (c3) |
| in the kernel, mostly sending, % | 13.2 | 16.3 | 16.9 (c3) |
| waiting for the disk, % | 1.2 | 2.0 | 3.0 (d3) |
| taken by its host, % | 15.7 | 37.8 | 63.0 (d3) |
| idle, waiting for messages, % | 54.7 | 79.4 | 80.1 (a2) |
| its worst node's loop was held up, % | 0.4 | 2.9 | 4.3 (d3) |
| sent, Mbit/s | 97.0 | 354.0 | 527.5 (b1) |

**The machines mostly waited.** The median one computed for a tenth of the time, and was idle for over half. So the first thing to change is how they coordinate.

- **The typical payment** spends about 120 ms on wires: 40 to the leader and back, 45 for the shard's majority, 20 for its witness, and the second site. It spends 35 waiting for its validator's
  batch, 20 to 40 for the coordinator's, and about 40 between the coordinator and a shard's log, at one site. The rest is stamps, disks and lost packets.
- **The slowest 1%** all came due in the first five seconds, and waited at `start`. From idle, the first two seconds settled only 100,000 each, and at 1.6 s blame moved seven groups away from a sound site.
- **The last nodes were slower machines.** The host of d3 took 63% of its time. Site d's checker ran there, so that site's stamps took 75 ms and not 10. Nothing moved that work elsewhere.
  The replicas with the slowest applies and syncs were at the same site.
- The generators were up to 372 ms late, and 8 ms at the 99th percentile.

A second run of 150 s on the same machines met four troubles in turn. Clients gave up after 25 s. No answer was wrong, and the audit balanced.

| trouble | longest wait | over 2 s | elections | settled a second meanwhile |
|---|---|---|---|---|
| `robbed`, 15 s | 1,442 ms | 0 | 7 | 169,500 |
| `robbed-some`, 20 s | 894 ms | 0 | 6 | 170,400 |
| `robbed-two-sites`, 20 s | **given up** | 6.5 million | 16 | **84,000,** and 115,000 afterwards |
| `overload`, 15 s | given up | 8.1 million | 6 | **116,000** |

After two sites were lost, both coordinators' new leaders stepped down for "no majority follows", at 1.9 and 4.9 s. The backlog never cleared, though the lost sites returned, so the overload began amid it.
Validators said "overloaded" 12.8 million times. In that state the generators ran up to 25 s late, so these two rows show a collapse and not its exact size.

## With credit and the new rules for leaders

The question was whether these hold on machines, where their prototype had not. **They hold an overload and one slow leader. They do not yet hold two lost sites beside slow machines.**
The hosts were as noisy as before, and took 15 to 24 of the servers' 120 cores. Clients gave up after 25 s. No answer was wrong, and every audit that ran balanced.

| commit | coins | trouble | longest wait | settled a second meanwhile | elections, until the next trouble | the latest generator |
|---|---|---|---|---|---|---|
| 7cbeaa50, offered 136,000 | 800 million | the step from idle | 1.3 s | | 0 | 14 s, after two sites were lost |
| | | `robbed` | 2.03 s | all | 4 | |
| | | `robbed-some` | 0.8 s | all | 2 | |
| | | `robbed-two-sites` | **given up** | 94,000 | 12 | |
| | | `overload`, amid that backlog | given up | 109,000 | 14 | |
| 01437fc6 | 50 million | the step from idle | 1.6 s | | 0 | 23 s |
| | | `robbed-two-sites` | **24.9 s** | 105,000 | 18 | |
| | | `overload` | given up | **246,000** | 0 in it, and 31 from 11 s after it | |
| the same with a least window of 0.4 s of the rating (2e1c35b9, reverted) | 50 million | the step from idle | given up | | over 20 | 13 s |
| | | `robbed-two-sites` | given up | 157,000 | 29 | |
| | | `overload` | given up | 195,000 | 38 | |
| f8cc76cb, with the shard's columns | 50 million | `robbed-two-sites` | **given up** | 125,000 | 12 | 25 s, and late before the fault |

The first run was spoiled in part. Its leading generator's audit outlasted the start, so four generators offered the load, the audit ran beside its first 34 s, and there was no closing audit.
The last three ran in turn on one set of machines. **In every run some generator ran over 10 s late,** once it had a backlog and its own host took up to 57% of it. So the longest waits are partly the rig's, and no row is a clean figure.

These are the stages over the whole last run, in ms, beside the calm run above.

| stage | calm: mean | after the loss: mean | slowest 1% | the last node's mean |
|---|---|---|---|---|
| validator: queue, now for credit too | 0.4 | 244 | 1,775 | 281 |
| validator: stamp | 23 | 50 | 407 | 98 |
| coordinator: start | 43 | 215 | 2,409 | 427 |
| coordinator: votes | 129 | 271 | 997 | 333 |
| coordinator: quorum | 75 | 121 | 383 | 158 |
| coordinator: witness | 23 | **114** | 959 | 229 |
| shard: quorum | 66 | 91 | 273 | 188 |
| shard: witness | 21 | 21 | 55 | 34 |

The median machine computed for 9% of the time, spent 12% in the kernel and 1% waiting for its disk, lost 18% to its host, and was idle for 65%. The busiest sent 223 Mbit/s.

### What stands in the way

1. **One goroutine: the coordinator's leader's.** Profiles of both leaders, from 3 to 9 s after the loss, show that loop busy for 74% of the time, at about 65,000 payments a second each. That is 11 µs a payment, where a quiet machine
   takes 4.3. Their hosts took a further 19 and 41% of those machines. So the loop was full, on a machine with four idle cores. Watching the second site's questions was 18% of the loop, taking in payments 13%, starting batches 15% and applying 16%.
   The checksums and parity that guard its memory were a quarter of it, cache misses included, spread over all those. The cure is a coordinator that works on lots, with its workers beside the loop.
2. **Finishing work waits behind new work.** Testimonies and votes share a line of the loop with questions. A coordinator's witness took 114 ms where a shard's took 21, over the same links, and a follower applied an entry in 2.5 ms.
   We infer the line from that, and have not tried giving them their own.
3. **A backlog still ends terms.** Once five sites were back and a leader's tunnel carried 700 to 950 Mbit/s, followers evicted sound leaders, 5 and 13 times in two runs, and blame then moved the rest round the sites.
4. **A slow checker keeps its site's work.** Its stamps took 75 to 170 ms. Since [mended](bugs/4000-late-stamps-keep-a-starved-cluster-down.md#a-slow-checker-kept-its-work), in simulation.
5. **The rig.** A generator needs more than eight shared cores once it holds a backlog. Use two for each site.

### Wrong guesses

- **That the windows were the limit.** They still shrink when a quorum is slow, and the links were half empty. But with a fixed least window the step from idle alone evicted three leaders, at 2.1 s, and the run had 20 evictions.
  Probably cold connections cannot take that much at once. It did settle 200,000 to 270,000 a second for much of the time with two sites lost, where the others managed 100,000 to 200,000. So a larger window may pay once lateness evicts nobody.
- **That a slow new leader was the whole cause.** In the first two runs the robbed machine won an election and then stepped down for "no majority follows", as before. In the last it did not win, and the backlog still grew.

## On one quiet machine

1952eb96 and 9eb01d63 took turns on a 32-thread EPYC without IFMA, with `payday` at 170,000 a second and links of 1,224 Mbit/s. Each used its own benchmark, and the newer one adds about 4 ms less of [its own delay](rig-delay.md).
No answer was wrong, no payment took two seconds, and every audit balanced. The host took 2 to 3 cores from the first run of 1952eb96, and at most 0.1 from the others.

| | 1952eb96 | 9eb01d63 |
|---|---|---|
| no fault: p50, ms | 838, 242, 240 | 230, 229, 230 |
| p99 | 1,574, 474, 608 | 461, 384, 442 |
| server CPU, µs | 88.4, 61.5, 63.8 | 66.9, 63.7, 65.5 |
| of which shards | 23.4, 16.7, 17.1 | 15.5, 14.8, 15.2 |
| validators | 26.3, 18.6, 19.5 | 22.2, 21.0, 21.7 |
| coordinators | 21.8, 13.9, 14.4 | 15.4, 14.6, 15.0 |
| checkers | 16.0, 11.9, 12.3 | 13.1, 12.7, 13.0 |
| `two-sites`: longest wait, ms | 1,294, 1,393, 1,447 | 1,476, 1,230, 1,129 |
| `--change restart`: longest wait | 1,154, 867, 748 | 1,184, 797, 880 |

**The total CPU did not fall.** Shards gained 2 µs, validators lost 2.5, and coordinators and checkers 0.7 each. The checker's work did not change, so perhaps 5% of each figure is the new generator's share of the same cores.
We have not separated the rest among credit, the timing of stages and the rig. So the cost of measuring, which should be under 1%, is not shown.
The product now has 276 lengths of time, where it had 258.

## How the stages are measured

Every node keeps a histogram for each of its stages, and reports it with the waits that have not ended yet. [The operating page](../docs/operating.md) lists them.

- **Tracing sampled payments** gives the critical path, as the prototype did, but needs a mark in every message and one clock. Histograms need neither, and can stay on in production. Their price is that stages
  overlap: the coordinator's own log runs beside the shards'.
- **Waits that are still open** count only where they raise a figure. Counting all of them lowered the median of a sound cluster, since most have only just begun.
- **`core` is how late a loop comes to its next step.** The kernel's run-queue delay would miss a stopped process and a host that takes the core. This shows all three, and a loop that is too busy, without telling them apart.
  It understates a host that steals in slices of under 4 ms: d3 lost 63% and showed 4%. Its `apply` and `disk` were two to five times the median's.
- The validator used to time a whole call by its first answer, which is the quickest. It now times each payment, for one more reading of the clock.
- The status's level does not depend on any of this. A slow cluster is still `healthy`, and the status now says why it is slow.
