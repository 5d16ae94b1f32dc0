# The earlier rules for placing and replacing leaders

2027-01-04, from c6d965c to cd181f4. Replaced by [the present rules](who-leads.md) and by [windows in front of the logs](windows.md).

This is the history of the rules up to b6a3db1, in the order in which they were made. The last part is on where leaders sit. The first calls a heartbeat a *pulse*, and a successor an *heir*.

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

2027-01-04, from 80b2c93 to cd181f4. Its limits are those of b6a3db1. [The known issues](../docs/known-issues.md) are the present ones.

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

## Where leaders sit, and what losing them cost

2027-01-04, from 148637f to 67a24d5. Replaced by [the present rules](who-leads.md), on where leaders go when their site is lost. Leaders are still gathered by default.

The first part chose where groups are led in calm. The second is the first version's work on losing the sites that lead them.

### Leaders gathered at one site, or spread over five

2027-01-04, from 148637f to 6024896. [Two witnesses](two-witnesses.md) have since made spread leaders slower than they are here.

#### The problem

Gathered at one site, the leaders talk to each other for nothing. But that site sends every log to the four others, and its
loss deposes every leader at once. At commit `757e94a` it sent 1,219 bytes a payment. Spreading the leaders cut that to 294,
but added 70 ms to the median (144 against 215), because each payment went from its validator to a distant coordinator, on to
distant shards, and all the way back. On 200 cores in separate machines, [spreading](runs/scale.md#a-million-payments-a-second) added 65 ms.

Two things have changed since. [Followers answer](followers-answer.md), which removes the way back. And the
[Admit has no hashes](hashless-admit.md), which halves the bytes. That leaves the way out: a coordinator should be led where its
payments come from.

#### Steering

Every copy of a payment must meet in one log, so its home has to follow from its signed bytes alone, and never from the site
that receives it (`trap17-any-coordinator-takes-a-payment`). So the signer chooses.

- **A field in the payment** would also have to be in every question about its outcome, which carries only an expiry and a digest.
  It was not built.
- **The id itself** names a site, and the signer tries nonces until it is the right one. That changes no format, costs five
  hashes of the payment on average, and spreads the payments of a client that knows nothing of it evenly.

The site picks a fifth of all tags, and the keyed hash the place within it. So the map from tags to groups is as it was, works
for any number of groups, and lets nobody aim at fewer than a fifth of them. The price is that an id shows its signer's choice of
site, and that a site's coordinators must be sized for its own providers.

Simulated, steering took spread leaders from 110 / 152 ms (p50 / p99) to 89 / 104, with less than half the frames. With gathered
leaders it changed no wait, and saved 30% of the frames, since fewer sites wait on each batch. So clients always steer.

#### Three placements

*Gathered* leads everything at site c, from which a commit reaches all sites soonest. *Split* leads the shards there, and each
coordinator at its payments' site. *Spread* does the same with coordinators, and shares the shards out too.

```
kestrel-lab bench --local --wan reference --workload retail --rate 170000 --coins 3000000 --duration 12s \
  --leaders spread --coordinators 5 --shards 3 --json        # and with --lose-sites 2 --duration 8s
```

Commit `853c4e1`, on a quiet 32-core machine. Each row is three runs, and two rows were run twice over. No run had a wrong answer,
an unanswered payment or a wait over 2 s.

| placement, coordinators, shards | p50, ms | p99, ms | CPU, µs | bytes from the busiest site | longest wait as two sites go, ms |
|---|---|---|---|---|---|
| gathered, 2, 2 | 125\*, 116, 114 | 194\*, 166, 170 | 67\*, 61, 60 | 597 | 1109, 1165, 1055 |
| again | 124\*, 115, 114 | 264\*, 171, 168 | 68\*, 59, 57 | 597 | |
| gathered, 5, 2 | 110\*, 110, 110 | 165\*, 161, 159 | 71\*, 69, 69 | 598 | |
| split, 5, 2 | 112\*, 110, 109 | 173\*, 156, 153 | 72\*, 69, 67 | 529 | |
| again | 111\*, 110, 110 | 162\*, 157, 158 | 71\*, 68, 68 | 529 | 1050, 1238, 1108 |
| spread, 5, 3 | 114\*, 114, 114 | 163\*, 158, 178 | 77\*, 76, 75 | 205 | 1164, 1273, 1205 |

\* In the first round, the machine's host took CPU away from it.

All send about 700 bytes a payment between sites. With three shards, spread leads them at the three central sites. With five,
at the earlier commit `00e915f`, the busiest site sent 142 bytes, and p99 was 243, 199 and 197 ms against 183, 183 and 179 with three.
`go test ./internal/lab/scale -bench Leaders -benchtime 1x` gives the same comparison in the simulator.

Under the named faults, with `payday` at 8,000 a second and no cap on the links, one run each on a busy machine, the longest waits were:

| ms | `two-sites` | `cut-off` | `late` | `mute` |
|---|---|---|---|---|
| gathered | 754 | 707 | 791 | 709 |
| spread | 930 | 806 | 889 | 857 |

In the simulator, with each site's link capped at 1.5 times what the busiest sends in calm, spread leaders failed eight of the
twelve faults, with waits of 40 s and more; gathered ones then failed four. That was one seed each, at 1,000 unsteered payments a
second on ten groups, and the cause was not traced. Our guess is that a cap of 1.5 times a spread site's small share leaves
no room to take over a lost site's groups and serve its return.

#### The choice: gathered, and spread stays as an option

Split looked 14 ms quicker at p99 than gathered, until gathered was given five coordinators too. The gain came from their
number, and what is left is about 3 ms and a ninth of the bytes. For that, the loss of any site would mean
an election. Split is in commit `00e915f`, and was removed. We had expected it to win, but that was before the Admit lost its hashes.

Five coordinators in place of two buy about 5 ms at the median and 9 at p99, for 10 µs a payment. `kestrel init` makes five, which
also lets an operator spread the leaders later. `bench --local` makes as few as will carry the rate.

Spread now costs about 4 ms and 7 µs more than gathered with as many coordinators, and needs a third of the bandwidth at the
busiest site. When sites are lost, its groups move so that the survivors lead about equally many.

### Fitting the loss of two sites into two seconds

2027-01-04, from 475fb4e to 67a24d5.

#### The problem

On one machine, losing two sites cost about 1.5 s. On separate machines, with real TCP over real delay, the first
try missed: 2,223 ms at worst, and 1,120 payments over 2 s. The set-up was five 4-core machines, one a site, with one
coordinator and two shards, 50,000 payments a second on the reference network. Sites b and c were cut off silently.

The logs split the time in two. New leaders took 1.0 to 1.2 s, against 0.7 in the simulated world. Then a second's
backlog took up to 1.0 s more to settle, with processors to spare.

#### What we changed

1. **Connections were cold.** A validator's first frames to a new leader waited for a handshake, and that leader's
   links to its followers began as one connection and doubled every three round trips. Far peers now keep six
   connections for the log and two for payments open from the start. The price is sockets: 390 on each of those
   machines, against 170.
2. **The first entry of a term was refused.** With three sites left, only the one with the longest log can win, so its
   followers always lack something, and said so a round trip later. Their pulses had already told it what they
   lack, so it now sends that at once.
3. **The silence before an election** went from 500 to 400 ms. Pre-vote makes that safe from one stalled
   connection: three followers must all miss the leader.

| one run each | longest wait, ms | over 2 s |
|---|---|---|
| before | 2,223 | 1,120 |
| before, again | 2,014 | 147 |
| all three changes | 1,595 | 0 |

They were timed together, so we do not know what each is worth. [The record of runs](runs/first-version-runs.md) has the runs at
170,000 a second.

#### At the peak it was not enough

At 170,000 a second the longest waits were 1,709, 1,771 and 2,215 ms. We had each new coordinator leader log, ten times a
second, what came in, what was confirmed and how long its slowest vote took. That showed two separate things.

**The backlog trickled in.** The validators of one site needed 250 ms to hand a new leader what they held, and votes then took
450 to 610 ms where 160 is normal. The connections were open, but a receiver's window starts at 64 kB and grows only
with use. Listeners now ask for a 1 MiB buffer, which opens it from the start. At the same time the kernel's least
wait before it resends a packet went from 200 to 40 ms, where the kernel allows that.

**A handful of payments waited 400 ms longer than all the rest.** They spent the change of a payment confirmed just
before the loss. The change stayed staged until the new leaders had resolved it, so they were told *busy* twice, and took the
long rest that is meant to [part rivals](rivals.md). A shard can tell a staged input from a locked one, so it now votes
*early*, and such a payment always gets the short rest.

Twenty 8-core machines, four groups of each kind, sites b and c cut off silently, twice in each run:

| | worst second's p99, ms | longest wait, ms |
|---|---|---|
| before | 1,414, 1,279 | 1,924, 1,549 |
| wide windows and quicker resending | 1,094, 1,299 | 1,602, 1,630 |
| and the vote *early*, with other changes, on ten machines | 1,139, 1,203 | 1,252, 1,506 |
| the same on fifteen, with 800 million coins: three clusters | 1,274, 1,203, 1,261 | 1,454, 1,448, 1,523 |

We also thought of counting only quick attempts towards the long rest, which needs no new vote. Under overload every
attempt is slow, and rivals would never be parted, so it was not built. Padding would warm a window on any kernel,
but costs a megabyte for each of hundreds of connections, and was not built either.

#### Wrong guesses

We expected the ranked successor to lead. Mostly it does not: site a is nearer to b than d is, so it usually has the
longer log when b vanishes. The groups end up scattered over the three sites, and payments take 245 ms instead of 155 until
the leaders gather at d ten seconds later.

We thought that opening connections ahead of need had made them warm. It had saved only the handshake.

#### What is left

New leaders take 0.7 to 0.9 s: 400 ms of silence, then three round trips that each need all three sites. A heartbeat
faster than 100 ms could save some of the first, at the price of elections whenever a machine pauses. It is untried.
