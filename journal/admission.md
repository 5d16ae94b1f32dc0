# Slow is not full

## The problem

With an extra 300 ms on one leader, the cluster fell from 170,000 payments a second to 37,000, and its machines were idle.
Six things on the path took a long wait for a lack of room.

| what | why it hurt | now |
|---|---|---|
| The validator's gate aimed at a wait of 450 ms. | On a longer path it refused most payments, however few it let in. | the rule below |
| A coordinator held 131,072 payments. | That is 0.77 s of the peak. | 524,288 |
| A shard counted as stalled at 131,072 shares without votes. | the same | the same bound as payments |
| A coordinator repeated its orders after 500 ms. | On a longer path it sent every order twice. | 500 ms beyond the shard's usual time |
| A validator repeated a payment after 1 s. | the same | 1 s beyond the usual wait |
| The client saw no room for retries once payments took 500 ms. | A backlog drained at its slowest. | 300 ms beyond the shortest wait of late |

## The rule

A queue is full only if its wait and its size both keep rising. The wait alone is misled by a burst that is being worked off.
The size alone is misled by a path that is filling. Package `overload` has the details.

These were weighed on paper, and not built.

- **A higher target.** It only moves the path at which the cluster collapses, and every overload then has that wait.
- **A target above the shortest recent wait.** In a lasting overload every wait includes the queue, so the target climbs without end.
  BBR mends that by emptying the queue now and then, but all validators would have to do so at the same moment.
- **Each validator testing whether its refusals shorten the wait.** They share one queue, so one validator's refusals change little.
  Each would conclude that the path is long.

A rising wait is seen by all validators at once, so they cut their limits together without talking.

The rule is applied to two queues: the one for a validator's cores, and the one for each coordinator group. One limit at the
door would make every group's payments pay for one slow group. One limit after decoding would make each refusal about four times as dear.

This is more code than the fixed target was, and has as many constants. That is the price of not knowing the path beforehand.

## Wrong guesses

- We took a wait of over twice the limit for the path's, and raised the limit to half of it. But the first payments after a cut
  wait behind the whole backlog, so the limit was lifted just when it was needed. In the model, waits reached 25 s.
- We forgot the verdict at an election or a stall, so as never to refuse a failover. An overload causes both, and the cluster then
  confirmed almost nothing until the overload ended.
- The client's backlog had rounds for an outage and earned retries for an overload. Now all retries are earned. With nothing more, an
  outage's backlog came back at eleven times the usual rate, so a lasting backlog takes at least 5 s to drain.

## Measurements

All are single runs on one machine that others were using, with a load average of 25 to 60 on 32 cores.

**Long paths**, with `payday` on ten cores. The network's round trips were multiplied in a build made for the purpose.

| path | offered a second | median or p99 | refused |
|---|---|---|---|
| every link 8 times as long | 50,000 | median 621 ms | none |
| every link 12 times as long | 80,000 | median 877 ms | none as overloaded; 25,030 as unavailable |
| `late`, with eviction switched off | 80,000 | p99 of 720 to 990 ms, and the longest 1,037 | none |

Before, `late` held 60,000 a second down to [35,000](local-faults.md). We have no such run at 170,000.

**Overload**, with all fifteen nodes on two cores, which held 35,000 a second and touched 38,500. It lasted 12 s, and 10,000 a second followed.
No run had an election.

| offered | clients' patience | confirmed a second | p99 of new payments under 1 s again after | backlog gone after |
|---|---|---|---|---|
| 80,000 | 5 s | 32,200 | 1 s | 4 s |
| 80,000 | 45 s | 35,800 | 1 s | 22 s |
| 160,000 | 5 s | 31,800 | 2 s | 4 s |
| 160,000 | 45 s | 39,300; 35,500 | 1 s | over 42 s; 284,000 and 271,000 gave up |

The last row's backlog is 1.5 million, more than the spare room can carry in 45 s. In its first run the p99 of new payments went back
up to 16 s for several seconds. Serving the newest retries before all others gave 1 s in one run and 10 s in another, so we did not keep that.

**Replays** of sealed payments, at 113,000 a second. One reader with a queue of 4,096 drew 491,259 answers of "try again" in 25 s.
Three readers with a queue of 65,536 drew none.

## What is still weak

- **Replicas that are offered three or four times what they can take lose their leaders.** We put ten replicas on one core, and the
  validators on four others. The verdict takes about 1.2 s, by when the leader is seconds behind and its followers evict it.
  Each successor then has over 60,000 payments in doubt. In every such run several terms began, and little was confirmed for up to ten seconds.
  With eviction switched off, one run had no election, and confirmed 55,000 a second throughout.
  Sparing a leader whose log is unusually busy (c20280d) did not mend this.
  We also tried a separate queue for new payments in the node's loop, which gave up one frame in each turn. Two runs at 110,000 a
  second then had no election, but one at 150,000 had five. It probably also hides a leader that is short of CPU from its followers:
  in one pair of runs of `stutter`, on a very busy machine, 195,000 payments went unanswered with it and none without. We did not keep it.
- On a path of 700 ms that is also overloaded, the model confirms 70 to 85% of its capacity, since each cut leaves it idle for a moment.
- If the path grows to 1.5 s just as an overload ends, refusals go on for up to 15 s.
