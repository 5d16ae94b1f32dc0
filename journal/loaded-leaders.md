# Loaded leaders, and quicker elections

2027-01-10. Current. It amends [load, stops and the lead](load-and-leaders.md). The baseline is e5397d0c.

## Load is no fault

On fifteen machines an overload had caused 19 elections, and `phones` 36. A surplus over the usual load excused only lateness, only under one leader, and only in a group that had a usual load.
But a full link also loses packets and makes callers wait. So one verdict, *loaded*, now answers all three.

| what changed | why |
|---|---|
| A loaded leader does not hand over for lost packets. | Its own backlog loses them. The simulator has no TCP, so no test shows this. |
| Blame must last 2 s to move it. | Load delays answers, and only a fault withholds them. To ignore blame altogether would keep a leader behind a blocked port. |
| A coordinator's shortfall has its own notice, which overrides the verdict. | A leader that became thin while it was quiet carries more than usual too. That defeated a5fc6551. |
| A successor inherits the surplus, and uses none for 2 s. | Its connections are cold. |
| After a step from idle, a group with a long queue is held to half of its best. | It has no usual load. In `TestAStepFromIdleOntoLinksThatWaverCostsNoLeader` the baseline had two evictions in each of two runs, and now there are none. The longest waits stayed at about 7 s. |
| Heartbeats that are all 200 ms late count in spite of the verdict. | A late leader can gain on a backlog too. |
| With over two coordinators, each blames a shard for 0.5 s before it blames itself. | One shard that got no orders moved every coordinator. |

Our first form of the fifth rule was wrong: [bug 6000](bugs/6000-a-step-from-idle-excuses-a-fault.md).

Fifteen machines ran that first form (51670465), once each. `phones` no longer collapsed, and had five elections before its fault, all for a shortfall 543 ms into the step from idle.
**The overload still moved four groups.** It carried only 1.25 times the usual load, so there was little surplus. After 3 s one machine's heartbeats stalled for up to a second, and the rate fell to a tenth.
From outside that is `thin`. With the leaders scattered, the cluster then settled 400,000 a second.
So to spread the leaders on purpose under a standing backlog would pay. We did not build it, since the aim for an overload is no election at all, and its tests count hand-overs.

## The pre-vote within the silence

| design | outcome |
|---|---|
| Take the followers' heartbeats for their pre-votes. | No new message. Its code was not kept. The asking is what makes rivals yield, and `TestALateCandidateDoesNotSplitTheVote` and trap 16 failed. |
| Ask at 250 ms, as the leases end, and hold the answers until 325 ms after the last heartbeat. | In four seeds of `two-sites`, candidates stood at 323 to 366 ms, for 361 to 408. But `late` then passed for a silence in some groups and not in others. They moved one after another, and 2 seeds of 16 waited over 2 s. |
| The same, and a leader that is heard again counts as evicted, so that the others follow. | The same two seeds failed. A stop of a third of a second would also have moved every group. |
| **Hold them until 360 ms after the last heartbeat, and 300 after the last entry.** | No seed of 16 failed. In the same four of `two-sites`, candidates stood at 340 to 388 ms, and led at 445 to 556, for 489 to 585. That build also has others' work. |

A replica that keeps being stopped does not ask early. The floor of 300 ms is out of reach while a delay of 300 ms must not look like a silence.

## The tail of elections

With many groups the slowest election sets everyone's wait. The logs of separate machines showed two causes, by our reading. Neither cure has run there.

- Site a took 136 to 316 ms over pre-votes that others had in 60. It asked again after 75 ms, by its round trip to two sites that had just gone. That forgot d's answer just before e's came. A repeat now keeps the answers of the last 100 ms.
- A candidate found itself slow just after it had asked, and withdrew. The others had yielded to it, and waited 300 ms more. They now stop yielding once its heartbeat says so, and that is sent at once.

## A host's theft

On forty machines a coordinator's leader kept its place for 3 s while its host took half of the machine. Its process *gained* processor time meanwhile, from 0.9 to 1.33 cores, as the machine's busy time fell.
So that kernel counts stolen time as the process's own, and the gauge was blind: every hand-over for speed in that run came during `robbed-some`. The gauge now also reads the whole machine's stolen time, twice a second.

Those machines kept under 59% of the time that they wanted in a tenth of all seconds, and under 50% in a twentieth. To move a leader each time would cost more than it saves.
So only what a host takes beyond a third counts, and only against a loop that is three quarters full. Only tests of the rule show this.

## Returns

In that run 10 of 26 elections were returns to a preferred site, and each showed as a second with a p99 of 500 to 1,000 ms. Spread groups that have work now return in one turn a minute. That has no test.
A hand-over itself is no cheaper: 150 to 170 ms on machines, of which two round trips are the vote and the first entry ([bug 101](bugs/101-slow-hand-over.md)).

## Not done

No damper was deleted, and there are three more lengths of time. Gathered groups can still return in different turns.
