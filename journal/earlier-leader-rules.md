# The earlier rules for replacing a leader

2027-01-04, from c6d965c to cd181f4. Replaced by [the present rules](who-leads.md) and by [windows in front of the logs](windows.md).

This is the history of the rules up to b6a3db1, in the order in which they were made. The first part calls a heartbeat a *pulse*, and a successor an *heir*.

## Elections

2027-01-04, from c6d965c to 63bdb08.

**Problem.** A whole failover has two seconds, of which the election may take under one, over links that stall for
300 ms. The library's own timer is random, cannot be replayed, and knows nothing of which site should lead.

### As built

The library is never ticked. Every 100 ms a replica sends a *pulse*: its term, log, health and clock, and an echo of
the last pulse that it had from the recipient, which shows whether the link works both ways. Contented followers tell
each other only every 400 ms. Pulses replace the library's heartbeats and its empty appends for each commit, so an
entry costs one frame each way for each follower.

After 500 ms of silence from the leader the survivors stand in turn, 300 ms apart: first those whose logs can win, then
by health, then by rank. A site that vanished with the leader has lost its turn by then. A leader gives way by naming an
heir in its pulse, and the heir stands as soon as it holds the whole log. The library's own transfer would first wait
a round trip for the heir's acknowledgement.

### Figures

All are from the simulated reference network, until the new leader has applied an entry of its term.

| | time |
|---|---|
| the two best-ranked sites vanish (40 seeds) | 678 to 708 ms |
| hand-over, during which nobody leads | 105 and 123 ms |
| the leader's disk sticks | 809 ms |
| the leader can send but not receive | 1,140 ms |

The leader and one other site vanish, while some frames are held up by as much as 300 ms; 500 seeds for each row, in ms:

| frames held up | version | median | p99 | worst |
|---|---|---|---|---|
| 1% | turns only | 735 | 973 | 1,099 |
| 1% | and giving way | 735 | 973 | 1,824 |
| 1% | and candidacy in pulses (kept) | 735 | 973 | 1,255 |
| 5% | turns only | 811 | 1,701 | 1,813 |
| 5% | and giving way | 811 | 1,158 | 1,284 |
| 5% | and candidacy in pulses (kept) | 811 | 1,158 | 1,284 |

Turns alone were not enough: one late frame puts two candidates side by side, and with three sites up both lose. Now a
replica that hears a better-ranked one's pre-vote gives way, for a second at most. And a replica that learned a new term
from a pulse, before the request for its vote, used to stand against that candidate. None of these runs had a needless
election before the loss. The tail beyond 900 ms remains: an election is three round trips, and any may stall.

### Starved machines

At load averages over 200 the local benchmark had 13 elections in 12 s. Two causes were ours. A replica took its own
stall for the leader's silence (14 elections in 20 simulated stalls of the whole machine, now none), and a leader with
a long queue took its followers' old echoes for a lost majority. A leader that is itself stalled for 500 ms is still
replaced. At first we built no timeout that grows, since the next real loss would pay for it. That was a mistake.

### Slow links

In [the independent check's](independent-check.md) third run all links froze for up to 1.75 s at a time. In one minute
the five groups had 42 new leaders, and 34 stepped down with "no majority follows", many within two seconds. A leader
wanted an echo under a second old, and a slow link gives none. Each change cost about three seconds, and a payment needs
its coordinator and its shards to have leaders at once.

Now each replica times the echoes that it already gets. Twice what the quickest majority's round trip exceeds 500 ms is
added to the timeouts that choose and keep a leader, up to 6 s, and is forgotten within 30 s. Under 500 ms nothing changes.

- We measure delay rather than count failed leaders, which would also slow the second of two real failovers. The price
  is that a sudden slowness may still cost one election, before the first late echo is back. Counting was not built.
- The follower's lease gets no slack, so one replica that was paused cannot refuse a calm candidate.
- The restart rules' poll gets none. A group that needs a poll waits for round trips of under a second.
- Nor does the choice of a checkpoint's source, which is a gap: on such links a wiped replica waits too.

`TestSlowClusterIsSlowNotStopped` kills two sites, stalls every other process for up to 1.5 s every few seconds, waits
30 s, and makes ten payments in turn. One seed:

| links | before | after |
|---|---|---|
| every frame takes 1 to 2 s | the first is not confirmed in 30 s | 9.6 to 13.2 s each |
| all freeze for 1 to 2 s, with 200 ms between | the first is not confirmed in 30 s | up to 11.2 s each |

## Judging a leader by its progress

2027-01-04, at 523b793.

**Problem.** The first version had four ways to lose a leader: silence, a disk that lagged, an apply that cost three
times its peers', and no majority in touch. Each was added for one fault. A leader that was 300 ms late, short of
bandwidth or losing its large packets met none of them, and kept its place. On one machine `black-hole` held payments for
30.7 s and `thin` for 26.0 s ([the runs](local-faults.md)).

### As built

Every heartbeat carries one number, the sender's *delay*. For a leader it is the age of the oldest entry that it has
proposed and not applied, which takes in its outbound link, a follower's disk, its inbound link, its loop and its own
disk. For a follower it is the time that it takes to save or apply an entry. Each follower compares the leader's delay
with how long it would itself take to commit without that leader: the round trip to its second quickest peer, plus that
peer's delay. What exceeds twice that, or that plus 150 ms, accumulates, and at 800 ms the follower complains. Any
replica that sees three complaints raises the term. The slow leader need not agree, or even notice.

"When everyone is slow, nobody is evicted" needs no rule, since a follower that could do no better does not complain.
With two sites down there are only two followers, so nobody is evicted then either. A leader that applies nothing for
3.5 s steps down by itself, which covers the cases with fewer than three sound followers.

Heartbeats go every 50 ms, not 100, and an election begins after 300 ms of silence, not 400.

### Options

These three were compared on paper only.

| option | why not |
|---|---|
| The share of late samples in a window, as the design proposed | It takes as long to notice a black hole as a leader that is barely late. Adding up the excess gives 200 ms for the one and seconds for the other, from one number. |
| Timing each entry's way to each follower | With 0.1% loss at 8 MB/s an ordered stream is blocked about a third of the time, so one follower's view is noisy. The leader's own figure is already that of its best two followers. |
| Followers that merely grant pre-votes against a late leader | Its entries keep arriving, so a candidate's log is always older than the voters' by the time that it asks. The term must end first. |

The prototype's election after 150 ms was not taken. `TestStallsCauseNoElection` holds the group to stalls of 250 ms,
which is one resend by TCP, and we did not want to loosen it for 150 ms of a budget of two seconds.

### What failed on the way

All of these were found in the simulated group, most of them by `TestThreeSoundSitesGoOnWhileTwoStayFaulty`.

- **Saying in the heartbeat whether a replica could win.** It was meant to spare a half-cut site its turn. On slow links
  everyone heard a stale "no" from everyone else, and all five stood at once. The flag is gone, and such a site costs one turn.
- **Breaking ties by what each replica remembered.** A restarted leader does not know that it was deposed, so it and
  another each thought itself first and neither gave way: 17 terms with no leader. Ties now go by heartbeats alone.
- **Counting only evictions against a limit.** When the slowness came with the leadership and was longer than the election
  timeout, there were 63 elections in 30 s. Now any three leaders in a row that fail to settle make everyone patient.
- **Excusing a leader's own stalls from its time limit.** One that was paused every 400 ms never reached the limit.
- **Measuring a leader by its commit index.** One with a hung disk committed through its followers and applied nothing.
- **Comparing with the last write only.** With every disk taking up to 400 ms, a lucky write made the leader look slow.
  Followers now go by their slowest recent write.

| two sites faulty for good, with a bound of 10 s | seeds | stalls |
|---|---|---|
| first version, with a bound of 31 s and only cut links and dead sites | 3,000 | 96 |
| the new rules as first written | 8,000 | 14 |
| a leader's time to deliver its log counts while it leads | 8,000 | 3 |
| a replica's own log growing is not taken for the group's progress | 12,000 | 1 |

The last was a leader elected twice without the vote of the restarted replica that it needed. A leader now gives up after
one second, not 3.5, while such a replica waits. We thought of letting the replica back a leader after the fact, as in
Viewstamped Replication, and did not: a vote that it has forgotten could then complete another election.

### Catching up

The leader sends unasked only what it has committed in the last 600 ms or so. A follower that is further behind pulls
from another follower, at a rate that falls when the source's heartbeats show a queue. It is not paced if the group
cannot commit without it. The first version served this from the leader, as fast as it could, and under a cap on the
link a follower that fell behind did not catch up in two minutes.

## Going on beside two faulty sites

2027-01-04, from 80b2c93 to cd181f4. Its limits are those of b6a3db1. [The open defects](open-defects.md) are the present ones.

**Problem.** With two sites partly faulty for good, a few seeds in 1,000 of the simulator missed the 10 s bound. Under
the named faults, `thin` held payments for up to 28 s and `black-hole` for 23 s, against a bound of two. All figures here are
from the simulator, and are the longest wait in a run. [The bugs](bugs.md) list each cause with its test.

### A path that loses large packets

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

### A thin link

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

### Links that go up and down

A site that is cut off for half of every 200 ms is never silent or late for long. It could lead, or serve as the source of
a checkpoint, while it lost half of all frames. Heartbeats are now numbered. A replica that misses a fifth of them from three
peers is reluctant to lead, and a source whose heartbeats go missing is given up for a steady one. A coordinator also stops
backing off once a shard has answered later orders, since the earlier ones must then be lost.

### A leader that cannot reach a sound replica

Such a leader commits well, while that replica never catches up, so the group has no site to spare. A leader now hands over
to a follower that has been in touch with more peers for ten seconds.

### What 32,000 seeds found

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

### Checks that had been narrowed

| check | verdict |
|---|---|
| Faulty sites were switched off before the final reads. | The wider form is fair, and is back. The simulated auditor began again after 6 s, or at one site's error, so it never saw an audit that took 14 s. It now waits for the 30 s that the check allows. |
| Losing one kind of frame is not left in place for good. | Stays. Kinds share encrypted connections, so a network can tell frames apart only by size or by lane. |
| A shard with a backlog of 5,000 bytes gets small bursts. | Stays. The wider form can offer more payments than that limit can settle in 10 s, whatever the design. |
| A file counts as damaged until its removal is durable. | Stays. The damaged file really came back after a power cut, so the model was wrong. |

### Limits

- A coordinator's leader that reaches no shard at all, as behind a firewall between roles, hands over after two seconds. One that
  reaches some shards stays, because it cannot tell the others from shards that have stopped. So does a leader whose probes
  pass while its requests or answers are lost for good. The simulator leaves neither fault in place.
- About one seed in 11,000 still misses the 10 s, [mostly by under two seconds and once by 15](simulator.md#100000-fresh-seeds).
  Six of those nine had a flapping site. Such a site seems to be a third replica for long enough to keep the others from acting.
- `TestThreeSoundSitesGoOnWhileTwoStayFaulty` stalled in one of 10,000 seeds (3300) at 2d3091f, and in none a few commits earlier.
  A leader whose entries were lost left the newest log behind, and a site that restarted every second took a copy of it.
  The one sound replica that was polling then elected nobody for five seconds.
- `thin` passes two seconds in about one timed run in 150, by up to 0.1 s. The eviction takes 0.85 s there, and the backlog the rest.
  Evicting sooner would risk elections in a healthy cluster.
