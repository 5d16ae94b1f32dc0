# After the election

2027-01-08. Current. It amends [one queue](one-queue.md) and [the client's retries](client-retries.md). Later work is in [bug 335](bugs/335-burst-under-a-high-rating.md), [when cores are short](short-of-cores.md) and [paused ranges](paused-ranges.md).

## The problem

At the peak, new leaders were in place 0.5 to 1.1 s after a fault, and the longest waits were 1.6 to 3.1 s. We logged every payment at nine places from its client to its answer, and every frame, and read the slowest ones' histories.

Unless they say otherwise, runs are `bench --local --workload payday --rate 170000 --site-mbit 1224` with that logging, on 18 threads with AVX-512 IFMA, which just carry it. Other work shared their caches and disk.
The fault began after five seconds, and the run ended three later. **Each figure is one run,** and the time of the election varies by 300 ms between runs. So we give each change's gain as the trace shows it.

## Where the time went

| what the trace showed | change | afterwards |
|---|---|---|
| The queue's order was wrong by 200 to 450 ms. An age left out the time in the validator and on the way to the new leader, and was rounded down to 125 ms. Stranded payments went last in, first out. | All that time counts, and they go first in, first out. | Ages at the leader are within 60 ms of the truth, apart from the way from the client. |
| The handful that waited 150 to 500 ms longer than all others were payrolls. Each first asked whether it had settled, so that a copy would not be charged to the ration of dust. That took 130 to 290 ms, also in calm. | A payroll is charged and submitted at once. Its answer says whether this copy settled it, and otherwise the charge is given back. Only a refusal asks first. | A payroll leaves with its batch. |
| A successor read up to 50,000 held payments, for about 100 ms, before it sent its inquiries. | It sends them first. | Not timed by itself. |
| A busy client never warmed its spare streams, since it waited for a time without probes, and at the peak some wait always exceeds 250 ms. | It warms them unless a wait exceeds 500 ms. | Moved payments reached their validators in 40 to 200 ms, against 170 to 340. |
| Under `thin-machine`, payments left the struck validator at 1250 ms or never. No probe shows a lag while there is no leader. | A way is *clogged* if its receipts are 200 ms later than most others'. | They left from 430 ms. |
| After an election, clients moved 18,000 to 40,000 payments from sound validators, whose probes stood behind a backlog. | Half of the present queueing is not held against a validator that is answering. | Not shown by itself. One run of `thin` still moved 29,000 at once, since three validators answered an old probe just before the other two. The median lag now falls only after 250 ms, and the next run moved none then. |
| A shard's new leader was sent a whole window as one entry. In the simulator, on full links, its first vote came after 0.8 to 1.7 s. | One batch goes in each message. | 0.15 s. |

The trace also showed that padded connections were cold, and that shards were led 200 to 400 ms after the coordinators. Those were mended in the transport and the replica.

We first took a Submit's time on its way from the quickest of its validator's frames, which needs no common clock. But a new leader has seen no quick frame, and on a thin link the first took 680 ms. So we compare wall clocks, and believe a second at most.

## Calm

At the median, a payment from another site spent 27 ms in its validator, 30 on the way, 3 to 19 in the queue, 123 in consensus and 33 on the way back. One frame in five lost a packet.

- The leader expected only those validators that were in its last batch. After a lost packet or a stray payment it skipped a beat, and batches came 80 ms apart. It now goes by the last few batches, and a validator ignores a wide miss.
  In the seconds before a fault, p50 went from 227 to 274 ms to 221 to 254, and p99 from 347 to 402 to 349 to 402. The median in the queue fell by about 8 ms, and that in consensus by 10.
- An interval of 20 ms gave a p50 of 199 to 229 and a p99 of 293 to 379, for a tenth more writes and about a tenth more CPU. We did not keep it.

## Windows without the rating

A window used to begin with room for the operator's rating. If that was too high, the first flights overflowed the router before any had landed ([bug 335](bugs/335-burst-under-a-high-rating.md)). No later signal can mend that, so no rating opens a window now.
The longer queue that was put up with below the rating went too.

**That costs a step from idle to the peak about 100 ms.** Its longest wait was 594 to 801 ms with the open window, and 597 to 784 without. In two pairs of runs in turn it was 611 and 594, against 751 and 784. Cold connections cause most of either.

## Pacing the backlog

A new leader's window swung between 2.4 and 8 MB, since a path with no queue is probed for more. That overflowed the router, and entries and answers then took 100 to 250 ms longer.
So for three seconds after a failover, a path is sent 1.25 times the usual load, or at most that much more than it delivers.
That does not apply after a shortfall against a rating far above the usual load, where it cost a simulated step two seconds.

On the 18 threads we could see no gain: `thin` took 1.97 and 1.94 s with it, and 1.88 and 2.81 without. These are whole runs of 12 s on a quiet machine of 32 threads without IFMA, in turn.

| longest wait, s | `thin` | `thin-machine` |
|---|---|---|
| by the window alone | 1.79, 1.64, 1.71 | |
| any full path is paced, and probed again after half a second | 1.63, 1.58, 1.49 | |
| and not for three seconds after a failover | 1.74, 1.51, 1.51 | 1.77, 1.51, 1.67 |
| **only those three seconds are paced,** and a flight's own bytes are left out of its rate | 1.58, 1.59, 1.70 | 1.43, 1.48, 1.38 |

The first two rows ran in turn, as did the last two. **`thin` still misses 1.5 s.** Its last group is led at 0.93 to 1.04 s. The oldest payments then need an inquiry, a second attempt and an answer, which
take about 150, 190 and 100 ms where an idle network would allow 90, 90 and 35. In two of the three runs the longest wait was that of a later payment, which met a full link.
In four of the six runs of `thin-machine`, 58,000 to 121,000 copies were told to try again. We did not trace that.

## Hand-overs that helped nobody

A leader that falls short hands over, and takes the shards along. When every site was short of cores, each successor did so in turn, and 8 cores settled 1,000 to 40,000 a second. They settled 85,000 once the load had ended.

- A leader is held only to as much of the rating as it is offered.
- A third as much is expected of its successor. That used to apply to the rating alone, and not to the usual load.
- A window that is still growing fast is no shortfall.
- A shard's new leader is left to its followers for four seconds. A coordinator whose own log was jammed too leaves with the old one. `TestLeadersThatFillTwoLinksInTurnScatter` had passed or failed by a race between their eviction, which scatters the groups, and this hand-over, which does not.
  Leaving out any late log failed instead: at 150 ms a thin leader was never replaced, and at 300 ms the race remained.
- A shard's silence is judged with the noise allowed for. Under `noisy`, three stops in a row had passed for a blocked way.

Short of cores, validators also sent checkers each payment twice, since a gap of 50 ms in the answers passed for a dead checker. The gap may now be as long as the last answer took, up to 250 ms.
A new leader's queue could also grow without counting as overloaded ([bug 480](bugs/480-growing-queue-is-never-overloaded.md)).

With all that, 11 threads were offered the peak from idle, with the generator on them too. Each group handed over once, and 20,000 to 30,000 a second settled for five seconds.
Once the queue's refusals had freed the cores, 30,000 to 100,000 did. **So it recovers, but its first seconds are poor.** In them validators verify all that comes, and clients move up to 130,000 payments a second between them.

## The other cases

Each is one run, made at some point during this work, and none lasted as long as its case in `kestrel-lab` does. Q marks the quiet machine.

| case | result |
|---|---|
| no rating; one that is ten times too high (Q) | No election. In seconds 9 to 11, p50 was 234 to 259 ms and p99 344 to 386, as with the right one. |
| `noisy` for 4 s; `busy-host` | 0.93 and 0.73 s, with no election |
| `burst` at 100,000 a second | The backlog was gone in 8 s, with no eviction. The longest wait was 4.9 s. |
| `one-port` at 100,000 a second | 2.4 s, with no eviction |
| 120,000 a second on links that carry about 64,000 | 55,000 to 69,000 settled in each full second, with no election. |
| `move-replica`; `add-validator` (Q) | 0.74 and 0.73 s |
| `add-shard` with 2 million coins | **9.6 s, and four evictions** |

That last cluster has only 32 ranges, so about a fifth of all payments meet one that is paused. They are retried in every round, outside the windows and with their hashes in the log, which we think fills the link. We did not trace it.
With the usual 5.1 million coins, leaders changed too, and payments were refused for the 20 s until we stopped the run.

The rounds followed one another without a break, so a backlog never drained. The next round now waits while payments queue, for up to 5 s. In one more run, which we stopped with 28 of 42 ranges moved, no leader changed.
Each round cost a p99 of 0.7 to 1.1 s. But one stall of over a second, whose cause we do not know, led to refusals for two seconds. **So `add-shard` is not shown to keep two seconds.**
Sending the retries through the windows, like stranded payments, is the next thing to try.
