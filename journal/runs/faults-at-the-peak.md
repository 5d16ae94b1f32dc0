# Faults at the peak, on separate machines

2027-01-04, from 9edc7a1 to 2281380. A record of runs. The rules for leaders that they tested [have been replaced](../earlier-leader-rules.md), and there are [later runs](separate-machines.md).

**Problem.** With ordinary packets, the first version kept two seconds only in calm and through mild faults. The new rules for
[leaders](../earlier-leader-rules.md#judging-a-leader-by-its-progress), [admission](../overload.md#slow-is-not-full), [routing](../client-retries.md#routing-by-results) and [connections](../connections.md#connections-that-follow-the-traffic-and-the-path) each passed in the
simulator and on one machine. This file records what happened when they met real machines, and what we changed.

Every run had fifteen 8-core virtual machines, three at each site, with three coordinators and six shards. The load was `payday` at
170,000 a second through the real client, on the `reference` network with 1,500-byte packets. The kernels used BBR. Traffic went
through tunnels on the machines' own cores, which carried about 750 Mbit/s at most. Hosts took between 0 and 48% of a machine's
processor time. After the first three runs we replaced five of the worst machines; later ones lost at most 22%.
`thin` capped the machine at 90 Mbit/s in both directions, which is harsher than its definition.

## Four designs

These had 200 million coins, and faults of 10 to 30 s. Each figure is the longest wait in ms, from one run.

| | 1. as first written | 2. busy is not slow | 3. several successors | 4. more connections ready |
|---|---|---|---|---|
| no fault | **over 45,000** | 607 | 617 | 313 |
| `late` | | 1,852 | 1,826 | 1,608 |
| `thin` | | **2,523** | **2,388** | **2,145** |
| `black-hole` | | **3,562** | 1,608 | 1,346 |
| `stutter` | | **2,601** | 1,766 | 1,318 |
| `slow-disk` | | **6,629** | 1,418 | |
| `two-sites` | | **2,136**, with leaders spread | 1,686 | 1,556 |

1. **The first design collapsed with no fault at all.** A machine whose host took half of its time was evicted, rightly. Its successor
   inherited a backlog, was evicted for that, and so on for a minute: 5 million payments took over 2 s and 73,100 got no answer.
   No run on one machine had shown it. Two replicas then lagged for minutes, because the noise of their host looked like a queue to the
   pacing, which held them below the rate at which the log grew.
2. **A leader that carries more than usual is busy, and is not evicted.** Catching up now never runs slower than 1.5 times the log.
   Evictions still came in series after a failover. The successor's machine sent 762 Mbit/s and resent up to 19,000 packets a second,
   because all three groups of the lost machine had moved to it, each with a backlog.
3. **Each group now has its own second choice of site,** and a leader's stalls count against it. That ended the series.
4. **Most of a second still passed between an election and the last delayed payment.** The successor's connections were open but had
   small windows. Keeping 16 for the log and 4 for payments, in place of 6 and 1, gained 130 to 450 ms. It costs connections, up to
   1,900 on a machine. A leader also now moves only to the preferred site, since each hand-over takes one second's p99 to 400 or 700 ms.

We thought of sending entries to only two followers while a leader's link is full, and of warming idle connections with padding.
Neither was built.

## The fourth design at full size

These had 800 million coins. The build was `6141929`, less the few commits that reached main in the four minutes before it.
Each fault lasted 30 s, and struck the machine or sites that led most. No answer was wrong, and every audit balanced.

| fault | longest wait, ms | worst p99 from 3 s in until whole, ms | whole again after |
|---|---|---|---|
| `two-sites` | 1,704; **2,256**; 1,671 | **608; 637; 941** | 14; 7; 9 s |
| `cut-off` | 1,431; 1,396; 1,538 | 474; 435; 454 | 10; 9; 8 s |
| `late` | **2,155**; 1,713; 1,367 | 422; 398; 314 | |
| `thin` | **2,228** | **653** | |
| `wipe` | **2,209** | **512** | 206 s |
| `black-hole` | 1,654 | 376 | |
| `stutter` | 1,687 | 454 | |
| `slow-disk` | 1,491 | 499 | |
| `mute` | 1,479 | 371 | |
| `slow-validator` | 1,093 | 360 | |
| `leaky` | 1,085 | **723** | |
| `starved` | 652 | 370 | |

Of 226 million payments, 14,062 took over two seconds. Our schedule gave some faults only a few seconds after the one before, and the
second `late` overlapped `black-hole` by 2 s. The third `late` found only two of its three leaders back on the machine.

- In the second `two-sites` and in `wipe`, the fault came within a second of hand-overs to the site that it struck. The same payments
  waited through two changes of leader. In both, one group's old leader stepped down only after half a second, as it does when its
  successor fails to stand.
- In the first `late`, all three groups happened to elect the same machine.
- In `thin`, the slowest payments of earlier runs were those of the capped machine's own site, whose providers used its validator.
- With three sites left, every commit waits for the slowest of them, so a noisy host shows in the p99.

**Thirty minutes with no fault** had no election. The p50 was 130 ms, the p99 221 and the longest wait 1,230. The worst second's p99
was **637 ms**, and 16 seconds of 1,800 were over 500. We did not trace those. Six audits took 10.8 to 11.7 s.

**Thirty minutes of 49 random faults** was spoiled by a mistake of ours. A cap on one machine stayed in place for over five minutes,
so twice there were three faulty sites. Those two spells held 4 million payments, for up to 28 and 18 s. Apart from them, the longest
waits were **2.4 s** during a `two-sites` and **3.0 s** at the start of a `cut-off`. No answer was wrong. The run needs repeating.

## One more run, after the last changes to elections

Commit `43cf7a3` ran on the same machines with 800 million coins, for seven minutes at 170,000 a second. It had six faults of 30 s,
some only 7 s apart. No answer was wrong, the audit balanced, and **237 of 71.4 million payments took over two seconds**, all at the start of `late`.

| fault | longest wait, ms | worst p99 from 3 s in, ms |
|---|---|---|
| `late` | **2,178** | 426 |
| `thin` | 1,620 | 408 |
| `black-hole` | 1,469 | 480 |
| `stutter` | 1,334 | **518** |
| `cut-off` | 1,737 | **502** |
| `two-sites` | 1,722 | **678** |

It is one run, so it does not show that `thin` is mended.

## Growing

With 800 million coins, on the code of a little before `6141929`, six shards became nine in 807 s. In the 840 s of load that held
most of that, the p99 was 242 ms, the longest wait 893, and the worst second's p99 592. Nine audits balanced, in 7 to 11 s each.
An old shard's replica fell from 5.1 to 3.5 GB. Three coordinators then became five in 11 s, with a p99 of 227 ms.

Those two runs each reported that the supply differed from their own ledger, and the second had its first mint rejected. We had started
the second while the first was still minting, so each saw the other's orders. The differences match 17 s and 0.4 s of the other's traffic.

With 100 million coins, the same change of shards met the loss of two sites, and then a real power cut at all fifteen machines. It
finished in 234 s. All 61 million payments were answered, none wrongly, and the ledger and six audits agreed. The cut held payments for
up to 38 s. The coordinators were not added in that run, because the cut also killed our script that would have started them.

## Worse runs at b6a3db1

Outside trials of `b6a3db1` settled 879 million payments in 22 runs on separate machines, and lost and doubled nothing. But they, and
[the independent check](../independent-check.md), found longer waits than those above. The last column dates from before [the later runs](separate-machines.md).

| case | commit | we require | measured | since then |
|---|---|---|---|---|
| two sites vanish at the peak, in five runs | `b6a3db1` | every wait under 2 s | 1.7 to **3.2 s** | 1.4 to 1.8 s in [four runs on separate machines](../windows.md#runs) |
| at the peak on one 32-core machine, with real packets: the leading site is cut off, late, or short of bandwidth | `b6a3db1` | the same | up to **2.7, 2.2 and 3.8 s** | 1.6, 1.8 and 1.6 s on separate machines; not run again on one |
| two sites vanish just as ranges of coins change owners | `b6a3db1` | the same | **4 to 8.5 s** | [Mended](../moving-ranges.md#releasing-a-range-last-and-taking-nothing-but-a-goal-from-the-map): 1.3 s in `TestTwoSecondsHoldInTheMiddleOfAMove`. |
| overlapping faults, at up to 1,000 payments a second | `23d108f`; `ae3329a` | the same | **4.1 s**; and **6.2 s** through a simpler client | not measured again |
| a burst of one second, with no fault, in a small cluster | `b6a3db1` | no eviction, and no wait over 3 s | **6 to 15 evictions and 9 to 19 s**; **31 s** in [our own run](../local-faults.md#real-packets-on-one-machine-and-faults-that-test-recovery) with real packets | The script `burst.sh` now passes, but [not every simulated burst does](../bugs/75-scarce-processors.md). |
| an outage ends | `b6a3db1` | no relapse | **25 to 49 evictions** a run; from a minute after the end, **888,000 payments took over 2 s** | No eviction in [two runs](../windows.md#runs). |
| two sites are away for a minute, a third fails, and the two return | `b6a3db1` | doubt ends in 30 s | **40 s** twice, and **47 to 75 s** in three harsher runs; 29.5 s when no payment depends on another | **38.6 s** at `6cd69ac`, in one run, with no eviction |
| one port is blocked, between a coordinator's leader and one shard | `b6a3db1` | doubt ends in 10 s | **It lasted as long as the fault.** | The script `one-shard-out-of-reach` passes. At the peak the longest wait was 4.0 s at `1cf17a7`, and 2.5 s at `6cd69ac`. |
| an outage of 25 s ends, and a provider's link has 2.4 times what it needs | `b6a3db1` | the link recovers in 60 s | **It stayed full of resends for good.** | [Mended](../client-retries.md#a-providers-own-link): normal after 25 s, in one run. |
