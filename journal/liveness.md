# Going on beside two faulty sites

**Problem.** With two sites partly faulty for good, a few seeds in 1,000 of the simulator missed the 10 s bound. Under
the named faults, `thin` held payments for up to 28 s and `black-hole` for 23 s, against a bound of two. All figures here are
from the simulator, and are the longest wait in a run. [The bugs](bugs.md) list each cause with its test.

## A path that loses large packets

A coordinator's entries are small, so its leader committed on time while its orders vanished. One heartbeat in five is now
padded to a full packet, and all of them are while the peer misses those. The path then falls silent, and the usual
election follows. That costs about 6 KB a second on each of a leader's links.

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

## Checks that had been narrowed

| check | verdict |
|---|---|
| Faulty sites were switched off before the final reads. | The wider form is fair, and is back. The simulated auditor began again after 6 s, or at one site's error, so it never saw an audit that took 14 s. It now waits for the 30 s that the check allows. |
| Losing one kind of frame is not left in place for good. | Stays. Kinds share encrypted connections, so a network can tell frames apart only by size or by lane. |
| A shard with a backlog of 5,000 bytes gets small bursts. | Stays. The wider form can offer more payments than that limit can settle in 10 s, whatever the design. |
| A file counts as damaged until its removal is durable. | Stays. The damaged file really came back after a power cut, so the model was wrong. |

## Limits

- An audit that a faulty site's validator runs slowly holds up the next one. We saw waits of 19 s.
- A site with a slow disk can still be chosen as the source of a checkpoint, or be elected for having the newest log. With a
  log of about a kilobyte, that took one seed in some 2,000 to 11.8 s.
- A coordinator's leader that reaches no shard at all, as behind a firewall between roles, hands over after two seconds. One that
  reaches some shards stays, because it cannot tell the others from shards that have stopped. So does a leader whose probes
  pass while its requests or answers are lost for good. The simulator leaves neither fault in place.
- `TestThreeSoundSitesGoOnWhileTwoStayFaulty` stalled in one of 10,000 seeds (7577). Two of the three sound sites had just
  restarted, so only one replica could complain. A leader with a hung disk, and then one whose entries were lost, each took
  the full 3.5 s to step down.
