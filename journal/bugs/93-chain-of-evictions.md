# 93. At the peak, leaders are evicted in a chain although no site is down

Partly mended. 2027-01-05.

## How it showed

At 7b8eaaf, on fifteen machines whose hosts took up to 32% of their time, adding shards at 170,000 payments a second cost 22 evictions and waits of up to 10.5 s.
`noisy` cost three evictions and 3.9 s. [The runs](../runs/separate-machines.md#the-peak-at-7b8eaaf) have the figures. On quiet machines the same commit had no eviction in two runs.
With more than ten groups of each kind, a step in the load [moved the shards' leaders](../runs/scale.md#the-second-version-at-scale) too.

## Cause

All the leaders on one machine went within half a second, while that machine sent nearly all that its link could carry. The simulator shows the same chain when every site's link is too small for all the leaders.
A leader that cannot carry the usual load falls behind, and is evicted. All groups then go to the same next site, whose link is no larger, and then to a third. There patience stops the evictions,
but the leaders are blamed for delivering too little, and go on together by hand-overs. That this is what happened on those machines is likely, and is not shown.

The evictions under `noisy` have the cause of [bug 75](75-scarce-processors.md). Noisy hosts with nearly full links, at loads of 0.86 to 0.94, cost no leader in the simulator, before this fix or after it.

## Fix

When a group evicts a leader whose predecessor had just failed too, the next is no longer the same for all groups. Each group picks one of the sites that have not failed, by its own number.
The other replicas call themselves reluctant in their heartbeats, so all agree on the order. The leaders then share several links.

These runs are at the peak. For 12 s, each link carries a share of what a site needs to lead all groups. The two figures are for one coordinator and for two.

| share | elections before | after | longest wait before | after |
|---|---|---|---|---|
| 0.95 | 2 and 2 | 2 and 2 | 1.1 and 1.1 s | 1.1 and 1.1 s |
| 0.8 | 4 and 7 | 4 and 4 | 2.9 and 4.7 s | 1.8 and 1.9 s |
| 0.6 | 7 and 11 | 4 and 4 | 6.1 and 7.8 s | 2.7 and 2.8 s |

We also tried excusing the second leader's queue for three seconds. That only put its eviction off, and five of the six runs were hardly better, so we left it out.
[Earlier runs](63-one-fault-at-the-peak.md#runs) found no harm in the work on speed that came with 7b8eaaf.

## A needless hand-over of the coordinator

With one coordinator, about one run in five was worse, with waits of 5 to 7 s. The shards' new leaders were behind with their votes, and the coordinator took that for its own fault, since its followers' empty trials passed.
It handed over to a site at which a scattering shard landed too, and was evicted there. Orders that a shard's new leader gets in its first two seconds now count as overdue only if it is silent, or ignores them.

Before, 4 of 20 runs passed 4.5 s. After, none of 28 did, and the longest wait was 3.7 s. With two coordinators nothing changed in 12 runs. `TestAShardsNewLeaderMayBeBehindWithItsVotesAtFirst` fails without this.
The cost is that a coordinator whose own link to that shard is thin makes way up to two seconds later. Two other cures failed. With a late shard that answers no trial, 4 of 20 runs passed 4.5 s.
With shards that pick other sites than the coordinators do, 3 of 24 did.

## Scattering at the first eviction, which we tried and left out

That would remove a condition, and passes the open test. But it makes each of the promised faults that end in an eviction slower, since every payment then crosses between sites while the backlog is cleared.
These are the mean and the worst of the longest waits, in seconds.

| case | seeds | as it is | scattering at once |
|---|---|---|---|
| links that carry 0.6 of the need | 8 | 3.4, 5.9 | 2.2, 3.3 |
| links that carry 0.8 | 8 | 1.7, 2.0 | 1.3, 1.4 |
| `--fault thin` | 16 | 1.44, 1.71 | 1.51, 1.85 |
| `--fault thin --whole` | 16 | 1.64, 2.03 | 1.63, 1.94 |
| `--fault late` | 16 | 0.94, 1.24 | 1.04, 1.54 |
| `--fault stutter` | 16 | 0.83, 1.09 | 0.88, 1.19 |
| `--fault slow-disk` | 16 | 1.05, 1.11 | 1.09, 1.26 |
| two late sites, at the peak | 16 | 1.8, 2.0 | 1.8, 3.5 |

Those faults have little margin at the peak, and full links would still miss two seconds. To scatter only for a full link, followers would have to tell it from a thin or a late one. In the simulator the leader's
round trips were 110 to 160 ms on full links and over 250 ms on the others. But that comes from the depth of its queues, and a limit fitted to it would not hold elsewhere.

## What is left, and what to do

A group still loses two leaders before it scatters, and payments can wait for three or four seconds meanwhile. Followers cannot tell links that are all too small from one or two thin ones without trying,
and the first change keeps the groups together because that is quicker when one site has failed. We have not had separate machines on which to run the first case again.

You would see "evicting the leader" at two sites in turn. No answer is wrong. Leave the links room, and add shards outside the peak.

## Tests

`TestLeadersThatFillTwoLinksInTurnScatter` and `TestGroupsThatEvictASecondLeaderStandAtDifferentSites` fail without the fix. The planted bug is `groups-never-scatter`.
`TestFullLinksEverywhereCostNoGroupASecondLeader` shows what is left, and is expected to fail.

## Cost

Scattered leaders add a round trip between sites to each payment, until they return to the preferred site. That takes 40 s or more.

## Attack

A second reader gave the first two sites, within two seconds of each other, a delay, a slow disk, a lost lane or a stutter, in 200 simulated runs. No group stalled, and the longest wait was 3.7 s, both before the mends of bugs 75, 93, 94 and 98 and after.
A payment waited over two seconds in 16 runs, where before it did in 9.

A tester later held real links at four fifths of the load for one spell, which cost under two seconds.

## 2027-01-09: passing entries on whenever the link has a queue

We had any leader do that for ten seconds after its followers' round trips had grown, which halves what it sends. The open test then passed.
But busy processors lengthen those round trips too, and passing on makes them busier ([bug 640](640-slow-drain-after-a-return.md)). At 0.8 of the processors, waits reached 4.9 s with no fault. So we did not keep it.
It needs a sign of a full link that a want of cores cannot imitate.

## 2027-01-09: passing entries on for longer, which we also left out

The second leader keeps up while it passes entries on. It stops as soon as its queue has gone, can never begin again, and is then evicted. We let it begin again, for as long again as its term had lasted.

| form | full links, seeds 1 to 4: runs with a second eviction, of 8 | mean longest wait | busy processors |
|---|---|---|---|
| as it is | 4 | 4.0 s | 1.3 to 1.9 s after slow leaders |
| in any term under 30 s old | 1 | 2.0 s | seven tests fail |
| only if the last leader is well, but failed to keep up | 1 | 2.9 s | 1.8 to 2.7 s |
| and only if no follower's timers have been late | none in the one seed that ran | as above, in that seed | 1.3 to 1.9 s, but `TestALeaderThatLosesHalfItsProcessorIsReplaced` waits 2.6 s |

Each form has only one eviction for each shard at the open test's seed, and each breaks two seconds where that now holds. Late timers are nearly the sign that is wanted, but come too late.
