# The figures that bccdaaf2 published

Moved here on 2027-01-08 from the README and the performance page. [That page](../../docs/performance.md) has the present figures.

## The README's summary

A *wait* is the time from when a payment was due until its confirmation. Unless a row says otherwise, the load was 170,000 payments a second at five sites, 40 to 80 ms
apart, with ordinary 1,500-byte packets, and real signatures, TLS and fsync. Each row gives the worst run. Figures in bold miss our requirements.

These are the latest runs, with all five sites on one 32-core machine whose host was shared. The journal has [the first two rows' runs](../costs-of-the-fixes.md), those with [other faults](../bugs/63-one-fault-at-the-peak.md#runs), and those [at 100,000 a second](../bugs/62-returning-majority-is-flooded.md#runs-at-100000-a-second).
No product code has changed since `29f30df`.

| case | commit | result |
|---|---|---|
| no fault, from a standing start | `29f30df` | half of the waits within 178 ms, 99% within **682 ms**, and all within 1.04 s |
| two sites are lost | `29f30df` | longest wait **2.7 s**; the other two runs kept within two seconds |
| the leader is slow or its link is thin | `9cbbce9` | longest wait **4.2 s**, and 8 of 9 runs passed two seconds; it was **7.3 s** at `1648baa` |
| five other faults, such as a lost disk | `9cbbce9` | longest wait **2.3 s**; the other 14 runs kept within two seconds |
| three sites are down and two return, at 100,000 a second | `9cbbce9` | the interrupted payments have their answers 15 s after the return, and the backlog is gone in 28 s |
| three sites are frozen, at 100,000 a second | `9cbbce9` | likewise 4.5 s and 26 s; but **no recovery** in a run at `bb55f52` in which the host held back 12 cores |
| one fault, while the host held back four or five cores | `d9ea81e`, `42a5e4e` | longest wait **27 s**; in one run **86,749 payments were not answered** within 45 s |

The next runs were on fifteen 8-core machines, with 800 million coins. **They have not been repeated** since [the latest fixes](../costs-of-the-fixes.md), which add about 44 ms to every payment.
Those after `f4573d5` name commits that are now a part of `60776bc`.

| case | commit | result |
|---|---|---|
| one minute with no fault, from a standing start | `7b8eaaf` | half of the waits within 128 ms, 99% within **293 ms**, and all within 1.4 s |
| two sites are lost | `f4573d5` | longest wait 1.8 s |
| one fault at a time, of ten other kinds, such as a slow leader or a lost disk | `f4573d5` to `7b8eaaf` | longest wait 1.8 s |
| every node keeps pausing for up to 250 ms | `7b8eaaf` | longest wait **3.9 s**; it was 1.1 s or less in two earlier runs |
| six shards are becoming nine | `7b8eaaf` | longest wait **10.5 s**; at `84dcce8` the whole change took 15 minutes, with no wait over 1.0 s |
| two sites are lost during such a change, with 100 million coins | after `18d072b` | longest wait **6.3 s** |
| two sites are each cut off from some machines, but not from all | `f4573d5` | longest wait **7.1 s** |
| a coordinator's leader cannot reach one shard | `84dcce8` | longest wait 2.5 s; 1.9 s at `7b8eaaf` |
| seven times the load for one second, at 100,000 a second | `f32cb34` | longest wait 1.3 s |
| three sites are down and two return, at 100,000 a second | `f32cb34` | the interrupted payments have their answers 13 s after the return, and the backlog is gone in 28 s |
| an audit of all the coins | `84dcce8` | 22 s |

The run at `7b8eaaf` is the latest of those. Its machines shared busy hosts. On quiet ones, the same commit kept every wait within 1.2 s through the pauses and the first minute of such a change, but we have not found the cause of the misses.

We also ran Kestrel at commit `d15d0f1` side by side with OpenCBDC, the research prototype whose design it builds on.
At 50,000 payments a second, 99% of payments settled within 175 ms against OpenCBDC's 1,467 ms, and each took 99 µs of CPU
time against 231 µs. [The performance page](../../docs/performance.md) has the whole comparison, and says how to repeat our runs.

## The performance page's results

Figures in bold miss our own requirement. In the runs below every audit balanced, and no answer was wrong.

**Only the next section has figures from after [the latest fixes](../costs-of-the-fixes.md), and those made Kestrel slower.** Every other run on this page is from
`60776bc` or before it, and none has been repeated. The commits `15c3f16`, `18d072b`, `2181a59`, `44ce921`, `7b8eaaf`, `84dcce8`, `e0aeabf` and `f32cb34`
came after `f4573d5`. Their history was lost, and they are now a part of `60776bc`.

### Since the latest fixes

These two commits ran in turn, three times each, with all five sites on one 32-core machine whose host was shared. The load was `payday` at 170,000 payments a second,
from a standing start. The host held back two cores in the first run of `f4573d5`.

| | `f4573d5` | `29f30df` |
|---|---|---|
| no fault: p50, ms | 1,043, 170, 193 | 178, 172, 175 |
| longest wait, s | **30.3,** 1.2, **11.6** | 0.97, 1.00, 1.04 |
| server CPU, µs | 101, 68, 73 | 89, 90, 90 |
| bytes between sites for each payment | 735, 761, 761 | 865, 867, 868 |
| two sites are lost: p50, ms | 347, 213, 365 | 250, 267, 237 |
| longest wait, s | **16.7, 11.4, 20.6** | 1.98, **2.66,** 1.75 |

- In an [earlier series](../costs-of-the-fixes.md), `f4573d5` lost two sites with waits of only 1.6 to 2.3 s. The step to the full load overloads it in some runs and not in others.
- A payment takes about 30% more processor time than at `f4573d5`, and 14% more bytes. That includes what `60776bc` added, so some of the older runs below already had a part of it.
- Followers no longer answer for their own sites, as they did in all the older runs. [That](../bugs/55-one-replicas-word.md#cost) took the simulated median from 69 to 113 ms.
- Each append to a log takes a second sync, which took its median from 0.9 to 1.5 ms.
- At that rate on one machine, one fault often costs more than two seconds. It has cost **7.3 s** on a quiet host, and on one that was short of cores some payments went unanswered.
  That is [an open bug](../bugs/63-one-fault-at-the-peak.md#runs). The summary above gives the worst of each case.

**Nothing has been run on separate machines, or with 800 million coins, since those fixes.** Expect longer waits there than the figures below, and lower highest rates.

### On separate machines

Fifteen 8-core virtual machines, three at each site, held 800 million coins. The load was `payday` at 170,000 payments a second, on the
`reference` network with 1,500-byte packets. The machines shared their hosts with others, and their traffic went through tunnels on their own cores, so the figures are noisy.
Each fault struck the machine or the sites that led most, and ran once unless several figures are given.
[The journal](../runs/separate-machines.md) has the details and the causes of the misses. It also has the runs of [an earlier design](../runs/faults-at-the-peak.md), many of which were worse.

| case | we require | commit | measured |
|---|---|---|---|
| one minute of `retail` with no fault, from a standing start | p99 of 170 ms | `7b8eaaf` | p50 128 ms, p99 **293 ms**; **196 ms** without the first 15 s |
| two sites vanish and return | every wait under 2 s | `f4573d5`; `84dcce8`; `7b8eaaf` | 1.8 s; 1.3 s; 1.4 s |
| the leading site is cut off from the others | the same | `f4573d5`; `7b8eaaf` | 1.5 and 1.4 s; 1.6 s |
| all that the leading machine sends is 300 ms late | the same | `f4573d5`; `7b8eaaf` | 1.7 s; 1.8 s |
| the leading machine has a quarter of the bandwidth that it needs | the same | `f4573d5`; `84dcce8` | 1.8 s; 1.7 s |
| a site loses its disks | the same | `f4573d5` | 1.2 s; whole again in 197 s |
| six other faults of one machine | the same | `f4573d5`, `84dcce8` | 0.4 to 1.8 s |
| the worst second from 3 s into each of those faults | p99 of 500 ms | all three | 290 to **675 ms** |
| two sites are each cut off from some machines, but not from all | every wait under 2 s | `f4573d5` | **7.1 s** |
| every node keeps pausing for up to 250 ms | no election, and every wait under 2 s | `f4573d5`; `84dcce8`; `7b8eaaf` | 1.1 s; 1.0 s; **3.9 s, with three evictions** |
| a coordinator's leader cannot reach one shard | no doubt for 10 s | `84dcce8`; `7b8eaaf` | 2.5 s; 1.9 s |
| a burst of one second, at 100,000 a second | no eviction; backlog gone in 15 s | `f32cb34` | no election; 1 s |
| two sites are away for a minute, a third fails, and the two return, at 100,000 a second | doubt ends in 30 s; backlog gone in 90 s | `f32cb34` | 12, 11 and 13 s; 22, 26 and 28 s |
| three sites are frozen for 30 s, at 100,000 a second | the same | `f32cb34` | 3 s; 21 s |
| after each of those four outages | no relapse in five minutes | `f32cb34` | none, but we watched two of them for only 271 and 294 s |
| an audit | 30 s | `84dcce8` to `7b8eaaf` | 8 to 22 s |

In the run at `7b8eaaf`, hosts took up to a third of a server's time, which is more than in most earlier runs. On quiet machines, the same commit had no eviction and no wait over 1.2 s, in two runs of the pauses and of a change's first minute. It sent 14% more than earlier commits, and we have not found the cause of the misses.

These were not run at any of those commits, nor since: 30 minutes with no fault, 30 minutes of random faults, and a leader that loses 5% of its packets. At `6141929` the calm half hour
had no election, a p99 of 221 ms and a worst second of **637 ms**. Overlapping faults on one machine, at up to 1,000 payments a second, cost **4.1 s** at `23d108f`,
and **6.2 s** through a simpler client at `ae3329a`.

### Growing

These changes were made under load, on separate machines. [The journal](../runs/separate-machines.md#growing) has the details, and a run that we overloaded by mistake.

| case | we require | commit | measured |
|---|---|---|---|
| six shards become nine, with 800 million coins, at 170,000 a second | 20 minutes | `84dcce8` | 14.7 minutes, of which the last 18 s had no load; p99 235 ms, longest wait 1.0 s |
| three coordinators become five, in the same run | | `84dcce8` | 10 s |
| the first 130 s of the same change of shards | every wait under 2 s | `7b8eaaf` | **3.3 and 10.5 s, with 22 evictions,** while no site was down |
| one machine at each site becomes four | three times the rate, with a p99 under 300 ms | `f4573d5` | from 95,000 to 300,000 a second, in steps of 15 to 45 s |
| two sites vanish while ranges of coins move, with 100 million coins | every wait under 2 s | after `18d072b`; `e0aeabf` | **2.1 to 6.3 s**; **2.1, 2.3** and 1.9 s |
| the same with 800 million coins | the same | `7b8eaaf` | **2.5 s**, and **4.7 s** on top of a backlog |
| all five sites lose power while ranges move | the job finishes | `18d072b` | It did. The longest wait was 17 s. |

### On one machine

All five sites and the load generator shared one 32-core machine, on the `reference` network. The two commits ran in turn, three times each.
Both used the relay, since the first version cannot use real packets. Kestrel is [quick while cores are idle, and cheap when they are short](../../docs/architecture.md),
so the waits are judged with cores to spare. CPU time is judged with the servers on 16 of the cores, and the generator and the relay on the others.

| `retail` at 170,000 a second for 60 s | our aim | first version, `d15d0f1` | `2181a59` |
|---|---|---|---|
| cores to spare: p50, ms | 110 | 163, 165, 162 | 102, 102, 101 |
| p99, ms | 150 | 213, 216, 211 | **235, 190, 188** |
| p99 without the first four seconds, ms | | 211, 216, 211 | 140, 138, 138 |
| server CPU, µs | | 53.3, 55.0, 51.7 | 78.8, 78.7, 77.7 |
| bytes between sites for each payment | 900 | about 1,345, in an earlier series | 836, 835, 836 |
| of those, from the busiest site | 700 | about 1,220, likewise | 677, 676, 677 |
| servers on 16 cores, for 40 s on another machine: server CPU, µs | | 58.8, 57.1, 50.7 | 59.2, 54.1, 49.4 |
| as a ratio to the run just before | 0.98 | | **1.01**, 0.95, 0.97 |
| p50, ms | | 168, 165, 158 | 150, 144, 138 |
| p99, ms | | 230, 226, 210 | 445, 283, 245 |
| p99 without the first four seconds, ms | | 232, 224, 210 | 251, 211, 211 |
| `pairs` at 20,000 a second for 15 s: server CPU, µs | 120 | 162, 161, 163 | **130**, 117, 115 |

**The p99 of a whole run misses the aim because of its start.** Every benchmark begins with a step from idle to the peak, which the [windows](../windows.md)
hold back like a burst. The p99 of the first two seconds was 360 to 470 ms. With cores to spare, the shorter waits cost half as much CPU time again as the first version took.

**The ratio of 0.98 is not shown.** The host took up to two cores from the early runs with 16 cores, so each run was cheaper than the one before it, which favours the newer commit.
Against the mean of the runs on either side, the first two ratios are 1.02 and 1.00. So the two commits cost about the same, and the further aim of 0.88 is missed.

With real packets, one run of 14 s had a p50 of 114 ms and a p99 of 176 after its first four seconds, and a p99 of 954 with them. [The journal](../cpu.md#quick-while-cores-are-idle-and-cheap-when-they-are-short) has the options that were tried.

The windows were timed earlier, against the commit before them.

| eight seconds at four times the usual load, through links too thin for it | `b6a3db1` | `6beae63` |
|---|---|---|
| elections | 12, 8, 12 | 0, 0, 0 |
| waits over 2 s, of 216,000 | 64,456; 62,300; 80,514 | 40,827; 42,458; 42,030 |
| longest wait | 10.9, 9.7, 12.8 s | 11.1, 11.7, 11.3 s |
| p50 | 187, 166, 197 ms | 515, 534, 544 ms |

### Large clusters

These runs had `retail` traffic on the `reference` network, with few coins and packets of up to 60,000 bytes. Each was made once, on virtual machines that shared their hosts.
[The journal](../runs/scale.md#the-second-version-at-scale) has every step, and the causes of the misses.

| | our aim | commit | measured |
|---|---|---|---|
| highest rate for two minutes, with a p99 under 300 ms | 2 million a second on 480 cores | `2181a59` | **1 million on 400 cores had a p99 of 338 ms,** and a p50 of 147. Layouts with more groups gave out at 0.8 and 1.2 million. |
| work for each core there, against the best 40 cores | 80% | `2181a59`; `15c3f16` | **33%** |
| 240 one-core machines against 120 | 1.6 times | `2181a59` | **Not measured.** Under overload, 120 settled hardly more than 60. |
| simulated frames for each payment, with 1,000 replicas against 50 | at most 2 times | `44ce921` | 1.6 times |
