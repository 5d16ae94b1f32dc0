# Going on beside two faulty sites

**Problem.** With two sites partly faulty for good, a few seeds in 1,000 of the simulator missed the 10 s bound. Under
the named faults, `thin` held payments for up to 28 s and `black-hole` for 23 s, against a bound of two. All figures here are
from the simulator, and are the longest wait in a run. [The bugs](bugs.md) list each cause with its test.

## A path that loses large packets

A coordinator's entries are small, so its leader committed on time while its orders vanished. One heartbeat in five is now
padded to a full packet, and all of them are while the peer misses those. The path then falls silent, and the usual
election follows. That costs about 6 KB a second on each of a leader's links. It later became one in three, and
10 KB: of the same 250 timed runs, the longest wait fell from 2,024 ms to 1,712 ms.

| option | result |
|---|---|
| A padded copy beside the heartbeat, and a leader that hands over when those are lost | about 2.5 s to notice, and three more timeouts |
| Silence alone | 42 s. Small entries still counted as word from the leader, and kept every candidate's log too old. |
| Complaints against a leader whose padded heartbeat is missing | 1.1 to 1.6 s, but stalls of 250 ms caused an eviction |
| Silence, and its small entries are ignored too (chosen) | 0.9 to 1.9 s |

## A thin link

The successor has 1.5 times the calm bandwidth, so each 100 ms that the old leader stays costs nearly 200 ms of waiting.

| step | longest wait, by seed |
|---|---|
| a leader that works off a backlog is not evicted | 2.0 to 3.4 s |
| a window of entries is sent again once for each gap, not once for each refusal | 2.0 to 3.1 s |
| tried: the leader serves only its two best followers while entries queue | 1.8 to 5.4 s, and `late` became worse |
| tried: a successor retries inherited payments before it admits new ones | 2.0 to 2.9 s, no gain |
| tried: half of the groups elect the third site in place of the second | 1.7 to 2.3 s; dropped once the next step made it unnecessary |
| a leader's delay includes the time for which its heartbeat was held up | 1.3 to 2.1 s |
| and the time for which the next is overdue, up to 100 ms | 1.1 to 2.0 s |

We first guessed that draining was the trouble. Most of the gain came from noticing sooner. The margin is small: one of
30 seeds took 1,993 ms, in a run whose first election failed.

## Links that go up and down

A site that is cut off for half of every 200 ms is never silent or late for long. It could lead, or serve as the source of
a checkpoint, while it lost half of all frames. Heartbeats are now numbered. A replica that misses a fifth of them from three
peers is reluctant to lead, and a source whose heartbeats go missing is given up for a steady one. A coordinator also stops
backing off once a shard has answered later orders, since the earlier ones must then be lost.

## A leader that cannot reach a sound replica

Such a leader commits well, while that replica never catches up, so the group has no site to spare. A leader now hands over
to a follower that has been in touch with more peers for ten seconds.

## What 32,000 seeds found

Twelve of 32,000 seeds failed at 6141929. Three were one panic, and the other nine were slow. None of those had a single
cause. Each added up two or three waits of about 3.5 s that were harmless alone, so we shortened the waits that served no
purpose, and changed no threshold by which a working leader is judged. [The bugs](bugs.md) have each with its test.

- **Whoever could vote may complain.** That takes in a restarted replica once it polls. We first let every restarted replica
  complain. That evicted the leader in `TestTrap13CatchingUpIsNotAcknowledging`, where no successor could have done better.
  A follower with no state machine no longer counts as quick, since any leader would have to wait for it.
- **A peer that is known to be slow is asked last,** for votes, for entries and for a checkpoint.
- **Of two candidates, one always gives way.** Either it yields to the other's fitness, rank or newer log, or, if they
  cannot hear each other, their turns are moved apart by rank after two split votes.
- **An audit that keeps others waiting is cut short** after ten seconds, and the limit doubles each time. The price is that
  the first long audits under a new leader may be started again, if callers overlap.

We did not shorten the 3.5 s after which a leader steps down. It also covers a follower that is fetching a checkpoint.
It is still part of most of the failures that remain. One wrong guess: a route that gave up a follower who carried only probes changed
nothing, because short answers got through as well. The follower now declines to carry anything.

A change to the code changes a seed's whole run, so a failed seed that then passes proves little. Each fix has a test that fails without it.

## Checks that had been narrowed

| check | verdict |
|---|---|
| Faulty sites were switched off before the final reads. | The wider form is fair, and is back. The simulated auditor began again after 6 s, or at one site's error, so it never saw an audit that took 14 s. It now waits for the 30 s that the check allows. |
| Losing one kind of frame is not left in place for good. | Stays. Kinds share encrypted connections, so a network can tell frames apart only by size or by lane. |
| A shard with a backlog of 5,000 bytes gets small bursts. | Stays. The wider form can offer more payments than that limit can settle in 10 s, whatever the design. |
| A file counts as damaged until its removal is durable. | Stays. The damaged file really came back after a power cut, so the model was wrong. |

## Limits

- A coordinator's leader that reaches no shard at all, as behind a firewall between roles, hands over after two seconds. One that
  reaches some shards stays, because it cannot tell the others from shards that have stopped. So does a leader whose probes
  pass while its requests or answers are lost for good. The simulator leaves neither fault in place.
- About one seed in 11,000 still misses the 10 s, [mostly by under two seconds and once by 15](simulator-invariants.md#100000-fresh-seeds).
  Six of those nine had a flapping site. Such a site seems to be a third replica for long enough to keep the others from acting.
- `TestThreeSoundSitesGoOnWhileTwoStayFaulty` stalled in one of 10,000 seeds (3300) at 2d3091f, and in none a few commits earlier.
  A leader whose entries were lost left the newest log behind, and a site that restarted every second took a copy of it.
  The one sound replica that was polling then elected nobody for five seconds.
- `thin` passes two seconds in about one timed run in 150, by up to 0.1 s. The eviction takes 0.85 s there, and the backlog the rest.
  Evicting sooner would risk elections in a healthy cluster.
