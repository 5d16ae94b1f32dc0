# One queue, and windows that go by each log's own queue

2027-01-08. Current. It replaces how [the windows](windows.md) were sized, the validators' outbox, and [the rule for overload](overload.md). [After the election](after-the-election.md) amends it: no rating opens a window now.

## The problem

A payment could be held back in eight places, and most began shut. After a failover the validator's outbox and the coordinator's window each waited for the other to grow.
A window guessed its path's idle round trip from its own flights, which took dips, an allowance for jitter and a fitted weight for shared delays. With [one batch interval](one-interval.md)
that cost 8 to 16 s on the lossy network. A prototype with one queue and a window of 225 ms of the rated load kept two seconds. But it failed seven long tests, and without a rating its median wait was 582 ms.

## What was built

- **Validators forward at once,** and send a new leader all that is unanswered. The outbox and the paced repeats are gone. Every copy of a payment carries its age, which grows while it waits for a candidate or a processor.
- **One rule sizes a window.** A flight that lands shows a rate. The window is that rate, times what the trip would have been with 50 ms of queue in the log. Each log's leader says what that queue is, against the round trips among its followers.
  That is the time by which they judge it, and our own queue is not in it. So dips, jitter and the shared delay are gone.
- **A window has two floors.** The rating opens it, until its log has been late. The usual load always has room, so a thin leader falls behind.
- **A queue is overloaded** if it has been too long for 1.2 s, and is no shorter. That is 45 lines in place of package `overload`. The leader gives that verdict, says which shards are full, and only their payments are refused.
- **A client keeps 7.5 s of work in order,** and not two. Beyond that the payments that it held join the backlog. They used to be sent all at once, which was why longer orders had failed their test.
- **A stranded payment is tried again like a first attempt,** without hashes in the log. A successor's inquiries take their batches' room in the windows, so they go first and alone.

## Where we left the design

| the design said | we did | why |
|---|---|---|
| delete shortfall | kept it, at 70 lines | A leader that thinned while it was quiet looks just like a rating that is 2.7 times too high. The first must go and the second must not flood the link, so only a hand-over can tell them apart. It also finds a starved leader, without taking new work out of turn. |
| a window of 225 ms of the rating | the rating for one trip with its queue, and then what is measured | 225 ms of a rating that is 2.7 times too high is a queue of 530 ms. |
| refuse by chance from 1 s to 1.5 s | refuse only if the queue also keeps growing, and then keep it short | A burst is better worked off in order, and a lasting overload should not make every payment wait over a second. Every old test of the gate passes with its limits. |
| refuse the youngest first | left the order to the client | Ages are believed only up to a second, so in a long backlog all look alike. Refusals ignore ages, so a provider gains nothing there by lying. |
| a new meaning for the Admit's `usual` | kept both fields as they were | An old log then needs no special case. |

## The model

The package's tests are a model of a link, with loss, a router that overflows, and up to three coordinators. Two of them pull against each other. *Loss* is a step to the peak without a rating, and counts
the runs of 200 in which a payment waits a second (at most 20). *Overflow* is a burst on a thin link, and counts the runs that cost a leader (none) and the median time to start the burst (3.5 s).

| change, in order | loss | overflow |
|---|---|---|
| the rule alone, with the queue guessed from the trips | 112 | 1, 3.58 s |
| the log's own word on its queue | 48 | 1, 3.18 s |
| offering a path its spare room twice | 5 | **24,** 3.82 s |
| the longer queue only while the group is below its rating, and a backlog counts half as usual | 15 | 4, 3.68 s |
| no such offer for half a second after a lasting queue or a stall | 17 | 0, 3.48 s |
| even batches on a full path | 17 | 0, 3.52 s |
| **the least window is spread too** | **18** | **0, 2.96 s** |

We spent some thirty trials on the constants before we printed one run. It showed that the least window left in one lump, which no constant could mend. The constants are fitted to this model, and the margin under loss is thin.
Aiming at 55 or 60 ms cost 15 and 41 leaders. Judging flights over a longer span helped under loss, and cost two.

## What the simulator and real processes then showed

| what went wrong | cause | cure |
|---|---|---|
| One tall burst in twelve cost a leader. | Payments that had waited two seconds for the leader's processor queued as if they were that much younger. Their validators took them for lost, and repeated 1.5 s of load at once. | That wait counts in their age. |
| A successor's window was 700 ms of the load. | Its inquiries passed for flights of full size. | They show no rate. |
| With full links everywhere, nothing settled for 2.5 s. | The usual load had put 470 ms into a thin leader, and its successor was sent it all again. | At most six queues. Five hid the second leader, and eight or more missed the test's limits, so this is fitted too. |
| On real processes a shard's quickest flights took 110 to 170 ms, where we had allowed 75. | Encoding, applying and the witness are in the trip, and are no queue. | The shard's own word, as the design had said. Our first form went by trips alone. |
| After a burst at 0.8 of the capacity, one client of five waited 14 to 20 s. | While its payments were refused, its backlog seemed to be many seconds of work, so it gave up their order. | It goes by its best recent rate. |
| One client still waited 14 s. | Each validator judged overload for itself. The first to refuse stopped the queue from growing, and then refused alone. | The leader gives one verdict. |
| With scarce processors, batches swung from 13 to 180% of the load. | A window left over an idle trip, though the real one was three times as long. | It leaves over half of the real trip. With two thirds, three backlogs went in 33 to 46 s, and not 39 to 48. But a p99 of 505 ms after a planned hand-over then failed one seed of `one-port`, as did 542 without the change. So the half is fitted too. |
| With full links, the second leaders were evicted after one second or after three, by chance. | Their first votes came just after the shard had counted as stalled, so the whole queue was refused, and they had nothing to be late with. | A new leader has 0.75 s more. Three of four variants of the window then passed, against none. So that test still hangs on little. |

## A burst's tail

These are the longest waits and the backlogs' lengths, in seconds, of `sim --fault burst --size 1 --load 0.8`. Seeds 2, 4 and 6 have scarce processors.

| seed | 2 | 3 | 4 | 5 | 6 |
|---|---|---|---|---|---|
| before | 11.9, 35 | 7.5, 31 | 12.3, 32 | 13.2, 24 | 10.5, 28 |
| one queue, and 7.5 s kept in order | 9.5, 40 | 14.0, 29 | 19.9, 42 | 5.8, 25 | 6.0, 42 |
| the client's best rate | 8.8, 45 | 14.3, 31 | 6.2, 49 | 5.8, 25 | 6.0, 42 |
| one verdict | 5.8, 41 | 5.4, 28 | 6.3, 48 | | 5.7, 39 |
| spread over two thirds of the real trip | 6.2, 38 | 5.1, 29 | **6.2, 46** | | 5.7, 33 |

**The tail is about half as long, but with scarce processors the backlog lasts longer.** In the last run of seed 4 the leaders also handed over for a shortfall, which misses the burst's bound.
Allowing less for what a trip takes outside the log made that worse, and counting the wait for a witness as a queue changed nothing.

## At the peak

These are `bench --local --workload payday --rate 170000 --site-mbit 1224` for 9 s, on a 32-core EPYC without IFMA. Each figure is one run's longest wait in seconds, and every run is here.
† marks a run from which the host took over a core. No answer was wrong. Other work landed between the columns, so they show no change's gain by itself. The last two have checkers, and the machine then had few cores to spare.

| | by trips alone | the log's own queue | as first landed | with checkers | last, with BBR's restarts |
|---|---|---|---|---|---|
| no fault: p50 and p99, ms | 371, 618† | 288, 576 | 395, 752† | | 310, 563† |
| the same without a rating | | | | | 290, 688† |
| `--wan lossy` | 38† | 2.29 | 2.48† | | 1.80† |
| `two-sites` | no end in 70 s† | 1.69 | 1.68 | 1.78 | 2.60† |
| `cut-off` | 2.04† | 1.79 | 2.06† | 1.82 | 3.10† |
| `late` | 8.5† | 1.93 | 2.06† | | 4.41† |
| `thin` | 7.7† | 2.29 | 2.40† | 2.42 | 2.38† |
| server CPU, µs | 74 to 179 | 57 to 63 | | | 91 to 120 |

**So 1.5 s is missed under every fault, and the calm bounds too.** In the first column the host took up to eleven cores. Offered 120,000 a second on links that carry 64,000, the last settled 65,000, with no election.

Traces show where the time goes, and little of it is spent in the queue.

- A new leader's first flights take 200 to 450 ms on cold connections, so it starts about two thirds of the load in its first 700 ms.
- The longest wait is mostly at one site, whose validator has 35,000 to 48,000 payments unanswered. Under loss the leader's queue was empty meanwhile, so that validator's connections are the limit.
- A client that leaves its validator took 450 ms to move 13,000 payments over its spare streams.

We tried to open a successor's windows further, once each with checkers. No form was clearly better, so we kept the first.

| | `thin` | `two-sites` | `cut-off` |
|---|---|---|---|
| as built | 2.42 | 1.78 | 1.82 |
| inquiries take no room | 4.43 | 1.82 | 2.14† |
| 275 ms of the load for 1.5 s | 2.28 | 1.70 | 1.86 |
| both | 2.35 | 1.60 | 1.77 |

## What is left

- **A rating that is far too high can still cost leaders** on real packets ([bug 335](bugs/335-burst-under-a-high-rating.md)).
- A link that thins to 70% while all is quiet is noticed within 6 s. A test once asked for 1 s, which a leader that may deliver three quarters of its rating cannot meet.
- Two other tests that were once eased still fail in their old forms. `TestStallsCauseNoElection` has an election if its first rest may be 100 ms. The pacer of transfers takes 79 to 86% of what is spare, where 90% was asked.
- At 60,000 a second a profile gave the coordinator's leader 2.3 µs a payment, of which 0.7 went on stamps and orders, and the dispatcher 1 µs. Requests have since been allocated in blocks, which we did not time.
  Each still has a checksum of its own, since a batch takes them from many frames.
