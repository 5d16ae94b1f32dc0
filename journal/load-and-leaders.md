# Load, stops and the lead

2027-01-10. [Loaded leaders](loaded-leaders.md) amends it. It adds to [telling a slow leader from a busy one](slow-leaders.md). The baseline is 61e8263a.

## The problem

On fifteen noisy machines, two lost sites beside a robbed one [left a backlog that never cleared](where-the-time-goes.md#what-stands-in-the-way). Apart from the coordinator's own work, we saw five causes.

| what happened | the rule now | evidence |
|---|---|---|
| A coordinator's witness took 114 ms, and a shard's 21. Testimonies and votes waited behind questions. | Work that finishes payments goes first. Questions share the line of new payments. | Behind 200 questions, a vote is taken first or second, and was taken last. Not measured by itself on real processes. |
| Followers evicted leaders that carried twice the usual load, 5 and 13 times. | A leader that has gained on a backlog may be late while its log moves. | See below. |
| Leaders returned to the preferred site amid the backlog. | None returns until no payment has queued for 250 ms at a coordinator, for 2 s. With 100 ms, none ever returned on processors that were four fifths full. | A test of the rule only. |
| Two new leaders stepped down for "no majority follows", with three sites up. | If no other site is in anyone's reach, a leader waits 850 ms, and not 550. Nobody could be elected without it. | A test of the rule only. |
| The robbed machine won elections. And a few stops passed for a slow machine ([4101](bugs/4101-four-seeds-of-five-thousand.md)). | A leader is judged by its last eight ticks, less the worst two. A candidate is judged by all eight, and wakes every 5 ms while its leader is silent. | See below. |

A fourth line for questions would have starved the log's, since each lower line may take a third of the time.
We also moved testimonies into the log's line. Three simulations of scarce processors then failed, two with evictions, and all three passed once that was undone. We did not trace why.

## A backlog

The simulator had never evicted a leader under a backlog, since its links have a steady capacity. It does once they waver. In `TestABacklogOnLinksThatWaverCostsNoLeader` each carries 1.3 or 3.5 times the usual load, drawn twice a second, and four times the load comes for 4 s.
These are four draws, each with one coordinator and with two.

| | runs with evictions | longest wait, s: mean, worst |
|---|---|---|
| without the rule | 7 of 8 | 2.9, 4.0 |
| with it | 0 of 8 | 3.7, 5.6 |

**The rule made the waits longer here.** An eviction moves the shards' leaders off the coordinators' site, so two links carry the backlog. In the simulator that gains more than the election costs.
We kept the rule because on machines the evictions came in chains, and blame then moved the rest. One longer simulated run did that too, with four evictions and waits of 7 s. **Only machines can show that this choice is right.** To spread the leaders on purpose, by hand-overs, might give both gains.

A faulty leader causes a backlog too, so a backlog alone can excuse nobody. Nor can the rate of the moment, which falls below the usual in a dip. So followers add up what the leader carries beyond the usual load, to at most a second of it.
The usual load must be learnt while nothing queues, which only a coordinator knows. Its leader says so in its heartbeats, and its followers tell their own sites. A step from idle is not excused, since a thin leader also carries more than nothing.

The usual load is that of the last calm second but one, and a rate of over four times that counts as a step. **A lesser step onto a link that is too thin for it is excused,** for some minutes, unless its coordinator falls short of its rating.

**Blame is not excused.** On machines, two evictions amid a backlog were followed by 19 elections, mostly for blame. So a5fc6551 let a leader with a surplus stay though it is blamed. But a leader that had become thin while it was quiet
carried more than before too, and then stayed for good, with waits of 9 s. We took that out. Only the coordinator's rating tells the two apart, and a shard cannot tell a shortfall's blame from any other.

## The robbed candidate

`payday` ran at 170,000 a second on 32 quiet cores, with `--site-mbit 1224 --duration 12s --fault-for 7s --fault robbed-two-sites`. Each row is three runs, in turn with the baseline's.

| | longest wait, s | payments over 2 s, in thousands | elections that the robbed site won, of 12 |
|---|---|---|---|
| the baseline | 3.0, 2.8, 3.7 | 144, 114, 86 | 5 |
| dfb588a9, without the waking, and with the worst ticks left out for candidates too | 2.6, 2.6, 2.5 | 53, 22, 26 | 7 |
| a later baseline, 836acd12, on a noisy host | 3.3, collapsed, 2.0 | 142, unknown, 0.01 | 1 of the 8 in the two runs that ended |
| fb072a22, with all the rules, on that host | 1.6, collapsed, 2.1 | 0, unknown, 1.0 | 0 of 8 |

The last two rows are weak evidence. In the second run of each, the host took six to ten cores on average, and the run did not end in 110 s. In the others it took up to 1.6, and more from fb072a22 than from the baseline.
fb072a22 also has others' work on the hot path.

The journal had guessed that a coordinator's follower is too idle to count as slow. Dropping that threshold did not stop it from winning. A process that sleeps through a stop never learns of it, and a follower whose leader has vanished sleeps for 50 ms at a time.

## Leaders that are robbed in turn

`robbed-some` can strike one group's leader three times running, and the third then stayed for 3 s, and a fourth for 9. By our reading, the first two went on telling their low speeds for 30 s, so too few peers outpaced the third.
That memory is for slowness that comes with the lead. A replica that is still slow two seconds after it has handed over now drops it. Only a test of the rule shows this, since the same victims now meet other leaders.

## A successor that was overtaken

Twice in about 25 runs of the scripts in `lab/stalls`, a third site took the lead from a named successor. It heard from the old leader that the term had ended, before it heard that the successor stood. The term after a hand-over now begins as the successor's round.

## On separate machines

Fifteen noisy machines ran 9f861ea8, which has these rules. Each figure is one run. `robbed-two-sites` cost 2.49 s, and the sites' return 2.0 s. **But load still ends terms.**

- An overload still caused 19 elections. It began 7.7 s in, with links at 800 Mbit/s, with a hand-over for lossy links and with blame. A surplus excuses neither. A leader's own backlog may well be what loses its packets, so that hand-over is the next to excuse.
- `phones` at the peak collapsed through evictions. That is not traced. A cluster that never carries its load has no surplus.

## Found on the way

`noisy` at 0.8 of the capacity misses its bounds in 12 of 33 simulated seeds, with waits of up to 11 s. Without these rules 11 of the same 33 do.

`TestASlowClusterEndsDoubtInTimeThoughItsLeadersChange` mostly kills replicas that have already stepped down, as its links became slow. In one seed of a trial build the coordinator's leader lasted until it was killed. Its payment then took 36 s, where 30 are promised:
13 to elect, with round trips of 2 to 4 s, and 19 more to confirm. That is not traced.

## Not done

No damper was deleted, and there are more rules than before. We did not hold the pre-vote within the silence. It would gain one round trip, about 60 ms, but a leader that is stopped for 250 ms just before a heartbeat would then have no margin left.

## Details from the manual

These were moved here when [the manual was shortened](a-shorter-manual.md), and describe a4a3336f.

A group's replicas exchange *heartbeats* every 50 ms, or every 400 ms while the group is idle. Those and the log have their own line in a node's loop, so they wait behind no requests. Votes and answers likewise go before new payments and questions.

| a leader loses its place if | who notices | what follows |
|---|---|---|
| it is silent for 300 ms | each follower | They stand one at a time, in the operator's order, and the first has its pre-votes by then. One whose machine is slow stands last. |
| its log is far later than theirs would be | three followers | They *evict* it. This finds bad links and disks. |
| its machine is slow, and it is busy | the leader | It *hands over* to a quicker follower, and is not handed the lead again while it is slow. |
| it fails its callers, as when a firewall drops one kind of request | half of the coordinators, or three sites' validators | It hands over. So does a coordinator that waits in vain. |
| it has no majority, or commits nothing | the leader | It steps down. |
| it is stopping, lacks files or loses packets, or the preferred site has long been well | the leader | It hands over. |

**A busy leader is not a slow one.** Every replica times one fixed piece of work, and measures what share of a core it gets when it wants one. A replica is slow if most of its peers are 1.3 times as quick, on machines that have cores to spare.

**Load is no fault.** While payments queue at a coordinator, a leader that carries more than the usual load may be late, lose packets, or be blamed for 2 s. Its heartbeats must still get through.
None returns to the preferred site meanwhile. Busy spread leaders return together, once a minute.

A site that has failed as the leader stands last for 30 s, and until one of its large frames has arrived. Nobody asks whose fault it is: at most two sites are faulty, so a few moves reach a sound one. If they do not help, each leader is kept for 2 s. Amid a backlog, the third is kept for 4 s though it is late or blamed, and that doubles up to 16 s.
If all links or disks are slow, or all hosts keep stopping, the timeouts grow. Package [`leadership`](../internal/replica/leadership) has the exact rules.

A follower relays their traffic if only it can reach the leader. If no majority of a group answers, a validator says "try again", and the provider's client [turns to other sites](../docs/protocol.md).
