# Refusing work under overload

[One queue](one-queue.md) has replaced the rule that this file arrives at. What it says of the client still holds.

2027-01-04, from 475fb4e to 67a24d5. The second part is current, but for the queue in front of a coordinator's log, which is replaced by [windows](windows.md).

The first rule refused work when waits were long. The second refuses it only when they keep growing.

## Twice what the cluster can take

2027-01-04, from 475fb4e to 67a24d5. Replaced by the second part.

The rule and the client's pacing have [since been replaced](#slow-is-not-full), because they took a long path for an overload.

### The problem

The aim is that 90% of the peak still confirms. Validators [shed by delay](verification-and-shedding.md), and that
works while they are the bottleneck. On 40 cores in ten machines they were not: each machine ran a validator, a
coordinator replica and a shard replica, and the two machines that led were at 100%. That cluster holds 300,000 payments
a second, and touched 335,000. Offered 650,000, it confirmed 189,000 a second, and fewer as time went on.

A coordinator refused work only at 131,072 payments, which was well over a second's worth. At that age validators send
a payment again, the leader repeats its Prepares, and clients try other sites, so a long queue made its own load.

### The first two designs, on those machines

| design | offered a second | confirmed a second | of the 300,000 that it holds |
|---|---|---|---|
| a bound on the number of payments alone | 650,000 for 15 s | 189,000 | 63% |
| also a bound on their stay, at the coordinator (2d5e33b) | 650,000 for 20 s | 247,000; 263,000 once the gate had closed | 82%; 88% |

One run each, with `--patience 5s`, so a payment that confirmed later than that counts as lost. Both were back to
normal waits 8 to 9 s after the overload ended, 5 s of which is the clients' retrying. No answer was wrong.

A fixed, smaller bound was ruled out by a run for [the CPU](cpu.md): a bound that a failover's backlog passes sends
payments over 2 s.

Two earlier changes came from runs on a starved machine, where goodput fell to nothing. A shard now logs a repeated
Prepare without its hashes, so that falling behind does not give it more to write. And [timeouts stretch](earlier-leader-rules.md#elections)
when round trips do.

### Where the rest went

Clients got 850,000 answers of "try again" a second, and we believed that the loss was the cost of saying no. That was
only part of it. In a profile of an overloaded validator, signatures took 65%, decoding and hashing 11%, and receiving
4%. So a refusal costs at most about a fifth of a payment, if it comes before the signatures. We saw or inferred three other losses.

- The coordinator refused payments that had been verified. The validators' throttle learnt only from those refusals.
- Clients retried the oldest payment first, so a retry that settled often did so after its deadline.
- Validators took processor time from the leaders on their own machine, to verify payments that those could not take.

### The design now

1. **One rule** tells a backlog from an overload (`internal/validator/overload`): a backlog shrinks. A stream's line and a
   coordinator group's queue both use it. The coordinator's gate and the gateway's throttle are gone.
2. **Each validator judges each group** (`router/gate.go`), by Little's law, from the payments that it awaits. Under
   overload it lets through (450 ms / their stay)³ of new payments, and refuses the rest before their signatures. The
   busiest provider loses first. This needs no help from clients.
3. **Signatures are checked at a low priority.** Where a validator shares a machine with a leader, its own line grows
   and is refused unread, and the retries go to other validators.
4. **The client earns its retries** with final answers. The oldest payments get three quarters of them and the newest a
   quarter. None is retried in the last second before its deadline. One whose retry was refused goes in front,
   but [not for every retry](bugs.md); that last rule came after all the runs below.

### Measured on one machine

Each site's four processes were pinned to two cores, with one coordinator group, two shards and the files in memory.
The overload lasted 14 s, with `--patience 5s`. The machine was shared and its speed varied by a third between runs, so
only large differences mean anything. Rates are in thousands a second, and every run is here.

| design | offered | confirmed | "try again", in millions | held in a run just before or after |
|---|---|---|---|---|
| before | 270 | 72 | 7.1 | |
| 1, 2 and earned retries, newest first (12fd4f2) | 270, 270, 300 | 98, 93, 92 | 2.9, 3.4, 3.5 | about 125 |
| and the whole validator at niceness 10 | 270 | 153 | 2.8 | |
| only its workers, at 5 | 300 | 122, 119 | 3.4, 3.5 | |
| only its workers, at 10 (83b1ef4) | 300 | 143, 131 | 3.2, 3.3 | about 140 |
| oldest first | 300 | 128, 127 | 3.6, 3.7 | |
| oldest and newest (328a261) | 300, 280, 280, 320 | 123, 133, 165, 130 | 3.7, 3.4, 3.2, 4.0 | 160 |
| **and no late retry from any queue** (581e3b8) | 320, 330, 330 | 131, 167, 178 | 4.0, 3.9, 3.7 | 190, twice |

The last two runs had the quietest machine, and confirmed 88% and 94% of 190,000. But they were offered only 1.7 times
that, and the true peak may be higher, so **this does not show that the aim is met**. Waits were normal 6 s after the
overload ended. The five validators together peaked at 1.0 GB. In the last three rows the median payment confirms after more than
3 s or never, since the oldest go first.

With two sites lost at 170,000 a second, on 24 cores, the longest waits in ms were:

| | |
|---|---|
| before | 2,968, 6,106 |
| 12fd4f2; the first three beside those above, on a starved machine | 2,502, 2,380, 2,227, 1,933 |
| workers at niceness 5; at 10 | 1,599; 2,002 |
| 328a261 | 2,126 |
| 581e3b8, on a quiet machine and with other changes | 1,692, 1,621 |

At a steady 170,000 the low priority made no difference that we could see: a p99 of 413, 419 and 464 with it, and of 454,
448 and 366 without. With two cores a site and near their limit it may cost something: at 130,000 the p99 was 2,317 and
1,178 with it, and 960 without. The providers whose home leads then wait for their retries.

### What failed

**The coordinator as judge** (acd1ee1). It put the part to refuse into its answers, which is the same for every site. But
it cannot see what waits in front of its loop. With the loop slowed by a sleep, its payments came in waves, and it
confirmed from 1,000 to 10,000 in a second. Judged at the validator, that was 5,000 to 9,000. The mean was no better.

**Newest first** (6b44397). It keeps waits short, and spends nothing on payments near their deadline. But while the cluster
stays full the oldest never get a turn. `chaos --rate 14000 --duration 100s --seed 21`, on cores that could carry 6,000,
had 15,451 payments wait over 30 s. Strictly oldest first, in the client's model, made 4% of the payments after an
overload late. Hence the split.

**Earned retries for every reason**, to drain an outage's backlog sooner. In the model it drained in 0.8 s and not 5.5,
but where room was short other payments waited 2.7 s and not 0.5.

### What is still weak

- The verdict takes 1.4 s, so that a failover is never mistaken for an overload. A small cluster that is offered four
  times what it can take has queued several seconds by then. With all its replicas on one core, it confirmed almost nothing
  for ten seconds or more, with the old design and with early forms of this one.
- A shard so slow that it counts as stalled opens every gate.
- Priorities count only within one scheduling group, and only on Linux.
- We ran no overload with patient clients. A backlog of 45 s takes up the spare room for longer than 10 s.

### On separate machines

The final design, on three clusters of 40 cores that were offered 650,000 a second for a minute, confirmed 106%, 94% and 98% of
their peaks, against 82% before. [The record of runs](runs/first-version-runs.md#overload) has the runs.

## Slow is not full

2027-01-04, from fa629c8 to fdd6628.

### The problem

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

### The rule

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

### Wrong guesses

- We took a wait of over twice the limit for the path's, and raised the limit to half of it. But the first payments after a cut
  wait behind the whole backlog, so the limit was lifted just when it was needed. In the model, waits reached 25 s.
- We forgot the verdict at an election or a stall, so as never to refuse a failover. An overload causes both, and the cluster then
  confirmed almost nothing until the overload ended.
- The client's backlog had rounds for an outage and earned retries for an overload. Now all retries are earned. With nothing more, an
  outage's backlog came back at eleven times the usual rate, so a lasting backlog takes at least 5 s to drain.

### Measurements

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

### What is still weak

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
