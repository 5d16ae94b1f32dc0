# Elections

**Problem.** A whole failover has two seconds, of which the election may take under one, over links that stall for
300 ms. The library's own timer is random, cannot be replayed, and knows nothing of which site should lead.

## As built

The library is never ticked. Every 100 ms a replica sends a *pulse*: its term, log, health and clock, and an echo of
the last pulse that it had from the recipient, which shows whether the link works both ways. Contented followers tell
each other only every 400 ms. Pulses replace the library's heartbeats and its empty appends for each commit, so an
entry costs one frame each way for each follower.

After 500 ms of silence from the leader the survivors stand in turn, 300 ms apart: first those whose logs can win, then
by health, then by rank. A site that vanished with the leader has lost its turn by then. A leader gives way by naming an
heir in its pulse, and the heir stands as soon as it holds the whole log. The library's own transfer would first wait
a round trip for the heir's acknowledgement.

## Figures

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

## Starved machines

At load averages over 200 the local benchmark had 13 elections in 12 s. Two causes were ours. A replica took its own
stall for the leader's silence (14 elections in 20 simulated stalls of the whole machine, now none), and a leader with
a long queue took its followers' old echoes for a lost majority. A leader that is itself stalled for 500 ms is still
replaced. At first we built no timeout that grows, since the next real loss would pay for it. That was a mistake.

## Slow links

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
