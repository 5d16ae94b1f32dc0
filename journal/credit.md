# Credit

2027-01-10, from aed72118. Current. It replaces the gate of [one queue](one-queue.md), and most of the shortfall.

## The problem

On fifteen machines, 1952eb96 settled 22,000 to 37,000 payments a second in three overloads of four, through 51 to 59 elections, where its links carry about 210,000.
Validators verified and forwarded everything for two seconds before they refused anything. A prototype with only a fixed window at the coordinator collapsed too (25,000 to 38,000).
One with a bound at each validator, of half a second of its recent answers, held 210,000, but made failovers slower (6.4 to 6.9 s, against 4.7), since that bound shrank with the answers.

## The design

- **Credit bounds what has not started.** A validator counts the bytes that it has sent to a coordinator, which says how far that count may go. That is TCP's form, so a lost frame or a new leader needs no state.
  Time in the logs, retries and doubt hold no credit. So a late answer shrinks nothing, and the total need not know the shards' round trips.
- **The total is half a second of the rating.** While nothing waits, each validator may use all of it, so a failover's backlog is verified during the election.
- **The validator gives each stream credit** for a quarter of a second of what it is serving, while credit is short.
- **Validators compare providers** through one coordinator, ten times a second, and only while credit is short.
- **Lateness repeats little:** [bug 3000](bugs/3000-lateness-repeats-work.md). **Old payments go first:** [bug 3001](bugs/3001-new-payments-starve-old-ones.md).

## What each step gained

These are from the simulator's faults of scarcity, with `--size` 0.25 for `overload` and 0.5 for the others. Each figure is one seed. A share is of what the links or cores can settle, during the fault and after it.
The first two rows ran at level 2, where the same links carry about a seventh less, so compare them only with each other.

| step | `overload`: shares; elections | `half-cores`: shares; stamps | `flood`: others refused; longest wait |
|---|---|---|---|
| credit between coordinators and validators (acd70ecd) | 0.76, 0.81; 6 | 0.62, 0.75; 1.06 | 5,111; 3.5 s |
| and credit for streams (5de90340) | 0.80, 0.76; 0 | 0.63, 0.78; 1.12 | 1,965; 10.9 s |
| at level 0, and providers compared less often (ad076e89) | 0.94, 0.89; 0 | 0.83, 0.93; 1.17 | 1,269; 5.2 s |
| questions wait for payments that wait for credit; no ages while credit is short (4c084b68) | not run | 0.98, 0.99; 1.11 | 538; 5.2 s |
| the simulator's payments keep their credit until they are stamped, as real ones do (a8f7d8ae) | 0.98, 0.95; 0 | 0.99, 0.97; 1.08 | 0; 2.3 s |

1952eb96 had shares of 0.75 to 0.89 after `overload` with up to 8 elections, 0.69 to 0.87 with 4 to 19 elections in `half-cores`, and 7 s in `flood`.
`robbed-two-sites` took 1.6 to 1.9 s at every step, where it took 3.4 and 4.2. Much of that is the rule for slow machines, and we did not separate the two.
Nor were the end of the pace of 1.25 (93a50e36) and the window that keeps its size through pauses (cbb8768a) measured by themselves, beyond twelve seeds of the timed faults that did not change.

## On real processes

These are single runs of `payday` at 170,000 a second with links of 1,224 Mbit/s, on one machine of 32 cores with IFMA, whose generator shares those cores. **They miss their bounds.**

| fault | credit for validators only (c2d6e97c) | and for streams (6dc8a547) |
|---|---|---|
| `overload` | 76,000 a second, 2 elections, verified 2.75 times; clients gave up after 10 s, and the host took 6.5 cores | 50,000 to 230,000 a second, and the backlog had not gone after 90 s; the machine waited for 2 of its cores, and carried only 145,000 before the fault |
| `robbed-two-sites` | 3.4 s | 3.6 s, of which nothing settled for about 1.7 |
| `half-cores` | 0.52 s, but sixteen cores still carry that load | not run |
| `flood` | did not end in 110 s | the others waited 6.6 s and were refused 9,554 times; 2 evictions |

At 8,000 a second and 80 Mbit/s on six cores, `overload` kept the links nearly full at 14,700 and 14,200 a second, with no eviction. Payments were verified 1.01 times and stamped 1.03. The rule for slow machines moved the coordinators in both runs.
A least credit of 8 payments for a stream, in place of 64, cut the refusals there from 72,000 to 17,000.

On fifteen machines, of which six of the nine survivors lost 2.6 to 5.2 of their 8 cores, `robbed-two-sites` at 7cbeaa50 settled 70,000 to 135,000 a second for 85 s, with idle cores and links. Payments waited in the coordinators' queues, so the windows set that pace.
We suspected that late heartbeats pass for a full link, and that the windows' floor then decays. But larger windows were worse, and [a profile](where-the-time-goes.md) points to the coordinator's loop.
On those machines an overload settled 246,000 a second, with no election while it lasted.

## What failed

- **We thought that refusals would do for clients.** But each payment has a question at a second site. Those about refused payments, and those asked after the answer, went through the log, and evicted leaders.
  Released clients are still refused, and in a backlog their questions now get "overloaded" without a place in the log.
- **A stuck coordinator shut the entrance for all,** since its word of its queue passed for an answer, and the others then had nothing to answer. A second reader found that, and that calls which were lost together were repeated one in a second.
- **Three times the credit for any stream with no queue** made an overloaded one swing, and 0.94 became 0.89. Only one that has had no queue for two seconds now gets that (0.96).
- **A provider's streams had equal shares,** so a burst waited on its own stream behind later payments on sixteen others: 2.7 to 3.4 s on thin links, where 1952eb96 took 2.5 to 2.6. They now go by age.
- **Credit hid the offered load from the shortfall,** so a thin leader stayed. One that has little credit left is now held to its rating.
- **The shortfall could not go altogether.** A leader that was idle cannot tell a thin link of its own from a rating that is too high ([335](bugs/335-burst-under-a-high-rating.md)). It now needs heartbeats that show a full link.
- **Holding a second thin leader to the usual load,** so that the leaders scatter (1cd288a9, reverted), made ten elections and waits of 8.9 s. Leaving all but idle leaders to their followers was better.
- **A window fixed by the rating** (a5aa7454, reverted) was not run. A least window of 0.4 s of the rating cost 20 evictions on fifteen machines, from the first step of the load. A fixed one evicted six leaders in the prototype when the rating was 2.7 times too high, and a router overflows before a heartbeat or a socket shows it ([119](bugs/119-burst-evicts-a-shards-leader.md)). So the windows still measure their paths.

## What is left

[Bug 3002](bugs/3002-limits-of-credit.md).

## Details from the manual

These were moved here when [the manual was shortened](a-shorter-manual.md), and describe a4a3336f.

1. **Windows bound what has started.** Each log has a *window* of bytes in flight, sized by what it delivers. A payment waits in its coordinator's queue, oldest first, until that log and those
   of its shards all have room ([`coordinator/window`](../internal/coordinator/window)). Less starts while the leader's heartbeats show a queue on its link. Otherwise the expected load starts whatever the windows say, until a log is half a second late.
   That is the usual load, which a new leader inherits, and it grows towards the rating while payments wait. So neither a slow quorum nor cold connections hold it back.
2. **Credit bounds what has been let in and has not started.** Each coordinator has half a second of its rated load, and up to a second more after a stall. It shares that among the validators whose payments
   wait ([`coordinator/credit.go`](../internal/coordinator/credit.go)). A validator verifies nothing without credit. A group that falls silent, or one shard of many that lags, has only its own payments refused.
3. **Validators pass the credit on.** They serve first the provider that the whole cluster has lately served least, and tell each stream how much more it may send ([`validator/intake`](../internal/validator/intake)).
   The rest waits at the provider. A caller that sends more is told "overloaded", before any signature is checked. Questions need no credit.

A late answer shrinks no credit, and repeats almost nothing: a request is sent again when its receiver is silent or replaced, or has answered a later one.
A new leader gets at once only what a failover leaves at the usual rate, oldest first, and the rest at that rate and as it answers ([`dispatch/backlog.go`](../internal/validator/dispatch/backlog.go)). All other bounds on queues only protect memory.
