# One queue, and windows that go by each log's own queue

2027-01-08. Current. It replaces how [the windows](windows.md) were sized, the validators' outbox, and [the rule for overload](overload.md).

## The problem

A payment could be held back in eight places, and most began shut. After a failover the validator's outbox and the coordinator's window each waited for the other to grow.
A window guessed its path's idle round trip from its own flights, which took dips, an allowance for jitter and a fitted weight for shared delays. With [one batch interval](one-interval.md)
that cost 8 to 16 s on the lossy network. A prototype with one queue and a window of 225 ms of the rated load kept two seconds. But it failed seven long tests, and without a rating its median wait was 582 ms.

## What was built

- **Validators forward at once,** and send a new leader all that is unanswered. The outbox and the paced repeats are gone. Every copy of a payment carries its age, which grows while it waits for a candidate or a processor.
- **One rule sizes a window.** A flight that lands shows a rate. The window is that rate, times what the trip would have been with 50 ms of queue in the log. Each log's leader says what that queue is, against the round trips among its followers.
  That is the time by which they judge it, and our own queue is not in it. So dips, jitter and the shared delay are gone.
- **A window has two floors.** The rating opens it, until its log has been late. The usual load always has room, so a thin leader falls behind.
- **A queue is overloaded** if it has been too long for 1.2 s, and is no shorter. That is 45 lines in place of package `overload`. The leader says which shards are full, and only their payments are refused.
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

RUNS
