# Judging a leader by its progress

**Problem.** The first version had four ways to lose a leader: silence, a disk that lagged, an apply that cost three
times its peers', and no majority in touch. Each was added for one fault. A leader that was 300 ms late, short of
bandwidth or losing its large packets met none of them, and kept its place. On one machine `black-hole` held payments for
30.7 s and `thin` for 26.0 s ([the runs](local-faults.md)).

## As built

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

## Options

These three were compared on paper only.

| option | why not |
|---|---|
| The share of late samples in a window, as the design proposed | It takes as long to notice a black hole as a leader that is barely late. Adding up the excess gives 200 ms for the one and seconds for the other, from one number. |
| Timing each entry's way to each follower | With 0.1% loss at 8 MB/s an ordered stream is blocked about a third of the time, so one follower's view is noisy. The leader's own figure is already that of its best two followers. |
| Followers that merely grant pre-votes against a late leader | Its entries keep arriving, so a candidate's log is always older than the voters' by the time that it asks. The term must end first. |

The prototype's election after 150 ms was not taken. `TestStallsCauseNoElection` holds the group to stalls of 250 ms,
which is one resend by TCP, and we did not want to loosen it for 150 ms of a budget of two seconds.

## What failed on the way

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

## Catching up

The leader sends unasked only what it has committed in the last 600 ms or so. A follower that is further behind pulls
from another follower, at a rate that falls when the source's heartbeats show a queue. It is not paced if the group
cannot commit without it. The first version served this from the leader, as fast as it could, and under a cap on the
link a follower that fell behind did not catch up in two minutes.
