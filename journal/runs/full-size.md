# The brief's full size, with checkers and one queue

2027-01-08.

## The question

Does the brief hold on separate machines, with 800 million coins? One machine cannot say: five copies of those coins take 156 GB, its faults never take a
whole machine's link or cores, and all its sites share one kernel. The smallest cluster that can is fifteen servers, since a site's coins and their files need three
machines of 32 GiB, and one machine at each site for its providers.

The second run asks whether an audit that reads shards from another host still delays payments, and what the changes to elections and windows gained.
The third asks whether the least that `kestrel init` accepts, two machines at each site, meets the brief too. The fourth repeats the second with later code.
The fifth, on [the hour's machines](hour.md), asks what the changes to hand-overs gained. Its coordinators had machines of their own, so most faults struck only shards.

**Only [the fifth run](#the-fifth-run) kept two seconds during every fault, and it missed them between two.** All kept the limit on CPU, and resumed within 30 s of every node being killed. No answer was wrong, and every audit that finished balanced.

## Method

Each run had [the performance page's commands](../../docs/performance.md#on-separate-machines): `payday` at 170,000 a second for about 525 s, from idle, on the `reference` network with 1,500-byte packets.
There were two coordinators and six shards. A site's last machine ran its two checkers, and each other one a validator. Machines had eight cores and shared their hosts, and their traffic went through tunnels on their own cores.

Faults came in the order of the table, but in run 1 `slow-disk` followed `leaky`. Each lasted 10 to 15 s, and began 17 to 65 s after the last. One that names no site struck the machine that led most, at the site that led most.
So `late-machine` and `thin-machine` repeat `late` and `thin`. The hosts always agreed on the victim. `kill-all` left the page cache alone. The load ended 25 to 30 s after `wipe`, so no rebuild was seen to its end.

## Results

Bold figures miss a requirement. \* marks a fault during a scheduled audit.

| | run 1 | run 2 | run 3 | run 4 |
|---|---|---|---|---|
| commit | `0d6cba2b` | `019b0dbd` | `ecf7e0a0` | `43b71af3` |
| machines a site | 3 | 3 | 2 | 3 |
| processor | Zen 5, IFMA | the same | Zen 3, no IFMA | Zen 5, IFMA |
| calm: cores in use; taken by the hosts | 19; 8.5 | 19; 7.3 | 24; 0.7 | 19; 11.7 |
| calm: the median second's p50 / p99, ms | 227 / 354 | 198 / 307 | 213 / 342 | 206 / 310 |
| calm: µs of validators + coordinators + shards | 12.5 + 11.8 + 32.3 = 57 | 12.0 + 10.5 + 28.9 = 51 | 24.1 + 13.4 + 39.9 = 77 | 12.6 + 11.5 + 29.9 = 54 |
| calm: µs of checkers | 6.7 | 5.9 | 13.9 | 6.3 |
| whole run, with restarts, audits and checkers: µs | 86 | 76 | 143 | 83 |
| elections | 127 | 133 | 242 | 137 |
| **longest wait, ms** | | | | |
| no fault | **2,895** | 827 | 808 | 837 |
| `slow-disk` | **2,090**\* | 1,055 | **5,411**\* | 1,187 |
| `late` | 1,476 | 1,116 | **3,023**\* | 1,312 |
| `thin` | 1,553 | 1,511 | **19,364**\* | **2,444** |
| `mute` | 1,253 | 987 | **never** | 1,311 |
| `black-hole` | 1,243 | 1,403 | **never** | 1,260 |
| `stutter` | 1,291 | 1,276 | **never** | 1,594 |
| `slow-validator` | 772 | 792 | **4,007** | 989 |
| `starved` | 1,585 | 1,912 | **17,723** | **2,779** |
| `leaky` | **2,476**\* | **3,888** | **never** | **2,034** |
| `cut-off` | 1,732\* | 1,303 | **never** | 1,462 |
| `cut-off-machine` | 1,460 | 1,271 | **never** | 1,698 |
| `thin-machine` | 1,996 | 1,477 | **never** | 1,913 |
| `late-machine` | 1,536 | 1,199 | **33,403** | 1,957 |
| `two-sites` | 1,764 | 1,264 | **8,178** | 1,342\* |
| `partial-cut` | **2,636** | 1,493 | **11,722** | 1,880\* |
| `kill-all`; payments resume after | 11,361; 7 s | 13,635; 8 s | 34,219; 12 s | 13,337; 8 s |
| `wipe` | 1,809 | 1,029 | 1,261 | 1,017 |
| an audit with no load; while a site rebuilds | 23; 43 s | 31; 42 s | 50; 93 s | 31; 47 s |

## What the machines showed

- **An audit filled the link between two hosts** in run 1. That is [bug 500](../bugs/500-audit-fills-the-link-between-two-hosts.md).
- **A leader whose host takes half of its time is left alone for seconds.** That made run 1's wait with no fault: the eviction came nearly 4 s after the waits began to rise.
  In the misses of runs 2 and 4, too, some machine was losing three to six of its eight cores.
- **A leader that loses 5% of its packets is not replaced.** In run 2 the p99 rose to 1.6 s within five seconds, before its host took more. No follower complained. In run 4 no leader moved at all.
- **Leaders keep returning to the preferred site,** 15 to 30 s after it failed. Each return cost up to 1.5 s.
- **The least hardware that `init` accepts collapses.** That is [bug 502](../bugs/502-the-least-hardware-collapses.md).
- **Shards are over half of the cost.** A follower takes 0.15 cores for a sixth of the load. Three larger shards were not tried.

## The fifth run

This was at `b6fce4cc`, on Zen 5, with the same load and faults. Only `late-machine` and the faults of whole sites struck a coordinator's leader, so it is **an easier test than the others**. The windows changed again afterwards.

| | longest wait, ms | | | | |
|---|---|---|---|---|---|
| no fault | 610 | `stutter` | 1,260 | `cut-off-machine` | 1,086 |
| `slow-disk` | 1,079 | 7 to 10 s after its end | **2,370** | `thin-machine` | 1,252 |
| `late` | 1,067 | `slow-validator` | 1,926 | `late-machine` | 1,219 |
| `thin` | 1,281 | `starved` | 1,919 | `two-sites` | 1,557 |
| `mute` | 964 | `leaky` | 702 | `partial-cut` | 1,143 |
| `black-hole` | 1,741 | `cut-off` | 1,535 | `wipe` | 1,324\* |

Payments resumed 9 s after `kill-all`. In calm, the median second's p50 and p99 were 196 and 280 ms, and a payment took 11.8 + 10.2 + 28.7 = 51 µs, and 6.4 at checkers. There were 87 elections. An audit kept its number through `wipe`.

- **The miss was of 163 payments.** From before the end of `stutter`, the host of another machine, which led a coordinator, took over half of its three cores for about 14 s.
  That leader refused payments as overloaded, and was not replaced. The figure for `slow-validator` is the end of the same backlog.
- Under `starved`, one of the machine's two shards was evicted after 1.6 s, and the other only after 5.6.
