# A new leader's first seconds, and one shard among many

2027-01-10. Current. It amends [the step from idle](from-idle.md), [after the election](after-the-election.md) and [bug 4200](bugs/4200-a-slow-quorum-shrinks-the-windows.md), and changes no format.

## The problem

On fifteen noisy machines, the two seconds after a failover settled 159,000 and 138,000 payments of 170,000, and the first two from idle 47,000 and 121,000 ([lots on machines](lots-on-machines.md)). Machines and links had room.
On forty, with spread leaders, the first 300 ms in which every group had a leader again settled no more than the usual load.

A window grows only while its log shows little queue, and on a noisy host it always shows one. The cure of bug 4200 let the usual load pass the windows, but with three gaps:

- Its room in flight went by the trips that the path had seen. A new leader has seen none, and a log that has stopped shows none.
- A new leader counted as having carried the usual load all through the election, so it could not make up for that.
- A group that was idle has no usual load. Beside late heartbeats, that grew by 0.8 of what was carried, and 1.2 times it could start. So it hardly grew at all.

## The rule

The *expected* load starts whatever the windows say, at up to 1.3 times its rate, until a path's oldest flight is half a second late (`window/steady.go`). Only a queue on the leader's own link holds it back.
It is the usual load, or the part of the rating that is *presumed*. That is a third while the group is idle. It grows while payments wait beside a clear link, and shrinks while the link has a queue.

`TestOnNoisyHostsTheFirstSecondsCarryTheLoad` has the windows alone, on paths with room for any load. Flights take 50 to 550 ms too long, and a fifth of the heartbeats are late. These are 20 seeds of 10 s.

| | before | after |
|---|---|---|
| a new leader with 0.9 s of backlog: wait added to that, at the median and at most | 160 and 340 ms | none |
| that backlog has gone after | over 10 s | 3.8 and 4.6 s |
| a step from idle: longest wait to start | 9.7 s, and growing | 160 and 280 ms |

The model is harsher than the machines were, and we infer that they met the same gaps. We did not trace them.

### What lost

| option | result |
|---|---|
| All of the rating from idle, and 1.5 times the expected load (0c8ec3a2) | In the model a backlog went in 2.0 to 2.3 s. But a link that had thinned while it was idle was flooded, two leaders stepped down, and a third kept its place there. On a quiet machine with capped links, rounds after a failover took 200 to 250 ms and not 160, and the longest waits were 1.48, 2.11 and 1.50 s, against 1.42, 1.34 and 1.39. In the second of those a shard was led 180 ms late, and from another site. |
| Dropping what is presumed at the link's first lasting queue, for good | A few late heartbeats in a row left the group at half its load for over five seconds. |
| Letting it grow whenever heartbeats show no queue | An old queue comes to pass for the way, and one of 190 ms stood on a thin link. It now grows only while a heartbeat takes no longer than an idle trip. |

**A late leader may cost more.** At 69bc768b, `sim --fault late --whole` had longest waits of 1.11 to 1.39 s in eight seeds, with a mean of 1.25. With this rule and the extra credit switched off they were 1.05 to 1.38, with a mean of 1.23.
But two more seeds, which were picked for being slow, took 1.55 and 1.82 s, against 1.14 and 1.38. Without the extra credit alone they took 1.55 and 1.59. We did not trace them.

**The windows remain.** We meant to replace them by this rule. But they alone find a link's capacity beyond the rating, and keep a burst within a router's buffer. So the package has one more file, and is no simpler.

## The take-over

We traced each new coordinator of `two-sites`, at 170,000 a second on a quiet machine with links of 1,224 Mbit/s. These are six runs, in ms from the moment at which it led, with 9,000 to 14,000 payments in doubt.

| | ms | least possible |
|---|---|---|
| its first batch started | 37 to 125 | 0 |
| a witness had agreed on the inherited batches | 151 to 193 | 85 |
| the first votes on those had come | 126 to 208 | 85 |
| the last payments from before the fault reached it | 500 to 600 | |

1. **The entry that asks for that witness waited until the whole backlog had been read,** and so did the first batch. The server now reads what a candidate held a slice at a time, oldest first, and does all else in between.
2. **A lost site's payment came back after the successor had confirmed it,** and then waited a further round for an entry. The leader now remembers such confirmations, and repeats them at once.
3. **The backlog used up the credit,** and the entrance was then shut while the lost sites' payments came. The credit now grows by what the group has lately not carried of its usual load, which is a second's worth for a new leader.
4. Taking up 60,000 payments in doubt takes about 20 ms of processor time (`BenchmarkTakeOver`), which we left.

6874b52b then took turns with the same plus all of this page, on that machine. The changes were not timed apart. The host took a core from the first run before, and 0.6 from the first after. No answer was wrong.

| ms | before | after |
|---|---|---|
| from leading to the first batch | 119, 61, 52 | 17, 14, 25 |
| to the witness of the inherited batches | 148, 196, 169 | 135, 116, 129 |
| from the fault until the backlog had gone | 1,882, 1,459, 1,436 | 1,255, 1,253, 1,247 |
| the whole run's p99 | 1,434, 902, 890 | 864, 870, 864 |
| **the longest wait** | 1,838, 1,094, 1,102 | **1,280, 1,249, 1,055** |
| the first second from idle: p99; longest | 392, 387, 451; 440, 435, 492 | 382, 307, 381; 428, 345, 432 |

**The longest wait is no better, and misses 0.9 s.** In the two slower runs after, some old payments first reached the leader about 800 and 900 ms after the fault, and in the quiet runs before about 700. We do not know whether the change made them later.
One round still takes 200 to 240 ms shortly after the election, before and after, which we take for cold or full connections.

In the simulator, with spread leaders, five coordinators, eight shards and no other trouble, the surviving validators' longest waits were 0.87 to 1.02 s in five losses of two sites. The last group was led at 0.50 to 0.61 s.

### The inquiry in the first entry was not built

It would save one round trip, for the payments that were in doubt. When leaders are gathered, a shard's new leader begins at the same moment as the coordinator's. So an earlier inquiry gains nothing, unless both act before their first entries commit.

- **A shard** would have to propose while entries of earlier terms are unapplied. Its leader and its record of witnesses both count on there being none.
- **A coordinator** does not yet know which batches survive, so it may send no horizon. One that closed a batch which a later leader then commits could undo a share that had been counted as a yes.
- **Leading at once if the whole log is known to be committed** avoids the first difficulty. But the three survivors must have the same last entry, in every group.
- **Sending the whole Prepare again,** from validators' copies, would save the second attempt after a "never". It is unsafe: the successor's guess at the owners may differ, and a hash could then go to no shard.

The slowest payments that we traced were not in doubt. They came from lost sites, and first reached the leader 0.7 to 1.1 s after the fault.

## One shard among many

Only a silent shard's payments were left out of the credit. Those of one that was slow filled it, and all payments then went at that shard's pace. Now the shards that payments wait for *lag*, as long as
under half of all payments touch them, which is one shard of eight, or three of 25. Their payments hold no credit. Once 1.5 s of them wait, new ones are told that the shard is stalled (`window/shards.go`).

| longest wait of the other shards' payments | before | after |
|---|---|---|
| the windows alone: one of 25 shards carries two thirds of its load, and all are 120 ms away | 6.0 s | none |
| the same, but it has no leader for 0.9 s in every five; its own payments | 20 ms; 760 ms | 20 ms; 520 ms |
| the simulator: two coordinators, and one of eight shards has three quarters of the processor that it needs, at all five replicas | 2.3 s | 0.3 and 0.5 s |

**That last shard itself did worse.** Its leaders were evicted in turn, and it confirmed 18,000 and 30,000 payments in 8 s, against 57,000. A leader that carries less than the usual load has no excuse for being late. Before, it seems to have had one by chance:
the step from idle had left a backlog, so the group had never learnt its usual load. With half the processor it collapsed before too.

## What stands in the way

- The rule that opens a window by one batch's rate, from idle, may now be needless. We did not time the step without it.
- An overload on fifteen machines still collapsed once terms began to end. Each new leader now has up to three times the credit, so more is sent again at each election. That is now bounded ([bug 6900](bugs/6900-a-resend-storm-follows-an-election.md)).
- Credit still shuts the entrance for all coordinators while one of them is slow, and not silent.
- A leader's cost with 40 shards and 60 validators has not been measured on real processes. Its goroutine takes 1.8 µs a payment there, or 0.05 of a core at 25,000 a second, without its frames' system calls.
