# One verdict, and leaders that move together

2027-01-08. Current. It amends [who leads](who-leads.md), and replaces what that says of followers' trials of shards.

## The problem

At the peak a late or thin leader stayed for 0.9 to 1.3 s. It was silent and slow in turn, its last heartbeat passed for fresh, and each group decided alone.
A coordinator that waited for a shard had its followers try that shard, to learn whose fault it was. That took three fields of the heartbeat and five rules, and still cost 11 s beside two faulty sites.
And most timeouts outside a group were fixed, so a slow network broke them one by one.

## What we did

| change | what it gained by itself |
|---|---|
| An overdue heartbeat adds to the leader's debt, a complaint lasts 300 ms, and an eviction is told to the other role's groups. | With real packets, `late` is evicted at 570 to 600 ms, and `thin` at 690 to 810 ms. The review of bccdaaf2 had its first candidates at 770 and 996 ms, at the peak. |
| A coordinator leaves with a shard that it waits for in vain. | A shard that gets no orders costs under 1.2 s, where the test allowed 2.5. |
| All shards that are led from that site leave together. | Bug 94's form went from 13.5 s at its worst seed to 5.1 to 6.2 s in 24 seeds. |
| A follower that loses what its leader loses stands last. | Two sites that lose different sizes: from 8.9 to 9.7 s in 24 seeds to 5.1 to 6.4 s in 12. |
| A new leader may say at once that it is on time. | `partial-cut`, seeds 1 to 3 of the simulator: from 2.54, 2.06 and 2.32 s to 1.81, 1.72 and 2.17 s. With the one queue, seeds 1 and 2 took 1.68 and 1.58 s. |
| The successor is offered the log's end as soon as it complains. | Under `thin`, from eviction to candidate: 63, 128, 145, 161, 172 and 180 ms before; 10, 69, 69, 68, 71, 87, 146, 155 and 324 ms after. |
| Timeouts follow one measured round trip (`timing.Stretch`). | It mends bugs 150, 151 and 158, and changes nothing under 100 ms. |
| One timer for each site that a leader cannot reach. | It mends bug 181. |

The real runs are `payday` at 20,000 a second with `--site-mbit 150`, on five cores, with two or three runs of three groups each. So few runs show no tail.

In the simulator with `--whole`, seeds 101 and 102 of the twelve faults took 0.47 to 1.41 s. In seeds 1 to 10, `starved` took 1.03 to 1.26 s, and `thin` 1.21 to 1.69 s.

At 637ed39d, seeds 201 to 203 took at most 1.15 s under `late-machine`, 1.43 under `thin-machine`, 1.26 under `cut-off-machine`, 1.37 under `starved`, 1.19 under `slow-disk` and 0.61 under `leaky`.
**`partial-cut` took 1.81, 1.62 and 2.04 s, and so can miss two seconds.** It needs an election, and then a wait in vain and a hand-over.

## At the peak

These are `payday` at 170,000 a second with `--site-mbit 1224`, for 9 s, at 14635954 and its parent, on a 32-core EPYC without AVX-512 IFMA. The host took at most half a core on average.
Checkers were on, and a payment took 92 to 106 µs. No answer was wrong or missing, and no sound leader was evicted. **Every run misses its bound.**

| fault | last group is led, s | longest wait, s | bound |
|---|---|---|---|
| `late-machine` | 0.99, 1.01, 0.84 | 2.20, 2.83, 1.75 | 1.5 |
| `thin-machine` | 1.04, 1.06, 0.98 | 2.59, 3.11, 2.48 | 1.5 |
| `cut-off-machine` | 0.70, 0.52, 0.55 | 1.98, 1.92, 1.81 | 1.5 |
| `two-sites`, with spread leaders | 0.72, 0.74, 0.67 | 2.52, 2.78, 2.84 | 2 |

So most of each wait comes after the election. In six of the nine runs with one faulty machine, the longest wait was at the site whose validator is on that machine, and began within 160 ms of the fault.
We suspect the time that a client takes to leave such a validator, and did not trace it.

On five cores at 20,000 a second, one run each, `noisy` took 0.89 s and `busy-host` 0.67 s, with no election.

## Where we left the design

- **An eviction still raises the term.** The design had a follower ignore the leader, and raise the term only 300 ms later. That is needed only if silence can be a complaint.
  Here a leader that nobody hears gets no complaints, so a follower that alone counts three cannot be stranded, and two mechanisms are saved. The pre-vote follows as before.
- **Followers still probe a shard that their leader waits for.** A leader cannot tell a blocked port from a shard whose five replicas are all stopped, and the second must move nobody.
  They send the usual small probes, and the shard's replicas say whether their log is on time. Nobody compares followers by it.
- **Timeouts are not pure multiples of the round trip.** Each is its usual length, and so many times the excess over 100 ms. With trips of four seconds, three of them would be 12 s of silence, where we wait for 6.
- **Patience stays.** One number that doubles [cannot pass two tests at once](who-leads.md#patience-does-not-simply-double).
- **We took connections to be padded already.** [They were not](ready-successor.md).

## What failed, and what we did not try

- **Adding the overdue time to the leader's own delay** evicted a leader for one apply of 250 ms. We take the greater of the two.
- **Adding a heartbeat's time in the link's queue** would have ended `thin` about 90 ms sooner, by hand on one run's samples. But a sound leader on a full link has the same queue, so we did not build it.
- **Moving only the overdue shards** changed nothing. A shard that loses only large orders is overdue now and then, so each left at its own moment, and the coordinator ran out of sites.
- **A blame outlived its term.** With no wait between the first moves, the old leader's heartbeat unseated its successor. A leader now ignores blame in its first 300 ms.
- **A longer pause of a move moved the destination's leader,** as bug 151 had seen. The source counted repeats at a fixed 400 ms as ten failed routes. Those now follow the round trip too.

## What it costs

A fault between one coordinator and one shard now moves every shard at that site, with a hand-over each. Followers send five small probes every 150 ms for each overdue shard.

## What is left

- A heartbeat still has 70 fields, where the aim was 35. Its link and the restart rule have 21, the log 17 and the files 16, so deleting rules for leaders cannot get there.
- `consensus.Node` gave up only `following` and `delays`. It still has 40 methods, since most of them feed the Raft library. Ten seeds gave the same trace hash before and after.
- The rules for leaders did not shrink. Trials went, but notices of evictions, the measured round trip and the split of `leadership.State` added more lines than that.

## The traps

| trap | test |
|---|---|
| 9: a follower backs a candidate, and then takes late entries | `TestFailoverTrap9AFollowerThatBacksACandidateKeepsItsLog` |
| 10: having lost the leader is no complaint | `TestFailoverTrap10LosingTheLeaderIsNoComplaint` |
| 11: a blackout of 250 ms is a silence of 350 | `TestFailoverTrap11NoPhaseOfABlackoutCausesAnElection` |
| 14: one follower alone counts three complaints | `TestFailoverTrap14AFollowerThatAloneCountsThreeComplaintsEndsTheTerm` |
| 16: the pre-vote is never skipped | `TestFailoverTrap16AnEvictionIsFollowedByAPreVote` |
| 25: noisy hosts with scarce cores | `TestNoisyHostsWithScarceProcessorsSeldomCostALeader` |
