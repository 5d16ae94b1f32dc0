# 1341. Starved replicas never lengthen their timeouts, and keep losing their leaders

Partly mended. 2027-01-09. K133, K83, K81 and K135. No answer was wrong.

## How it showed

On shared cores, the independent check saw a cluster settle almost nothing for three minutes after two sites were killed, while leaders stepped down ([r160](../promises.md), and [bug 696](696-hand-overs-after-a-power-cut.md)).
We let every process of a story run for up to 0.1 s between stops of up to 1.5 s, and killed two sites. Leaders stepped down again and again, and a payment waited for up to 104 s.
That the real runs had this cause is inferred from the likeness.

## Cause

Timeouts follow the measured round trip. But a replica left out any round trip that spanned a stall of its own, and here all do. So the slowest clusters kept the shortest timeouts.

With that mended, three seeds of 24 still passed 30 s. A candidate yielded to a better one for 300 ms, however long messages took, and the votes of the three sites were split.

## Fix

Only a stall that follows a longer time of running, or a whole second of it, is left out. The group still goes by its quickest replica, so two starved sites lengthen nothing.
A candidate yields for longer by the slack of the links.

These are the longest waits of six payments in a row.

| | seeds | mean | worst | over 30 s | leaders that stepped down |
|---|---|---|---|---|---|
| two sites are lost, before | 40 | 40.0 s | 95.9 s | 28 | 175 |
| after | 40 | 15.6 s | 22.6 s | 0 | 2 |
| the other three restart as well, before | 24 | 34.4 s | 103.7 s | 10 | 89 |
| after | 24 | 12.1 s | 19.4 s | 0 | 3 |

With no fault a payment takes up to about 7 s on such hosts, so ten seconds are out of reach there.

## Tests

`TestThreeStarvedSitesGoOnSettling` and `TestAReplicaThatIsMostlyStoppedMeasuresItsRoundTrips` fail without the fix.

K135 did not show in the simulator. At three times what the processors carry, the cluster settled 0.95 of its capacity with no election, also before the fix (`TestThreeTimesWhatTheProcessorsCarryCostsNoLeader`).
But simulated validators take no cores from the replicas.

## Cost

After nearly all of a group's hosts were starved, a failover is slower for up to ten seconds.

## What is left

Heartbeats and probes keep their pace however slow a processor is. If a frame costs 2 ms, all is well. At 3 ms, which is 300 times the usual, they fill any leader's processor, and the lead goes round without end.
We tried rarer heartbeats to peers whose round trips are long, and rarer probes of a silent group. In five seeds the worst wait at 3 ms fell from 51 to 9 s, but the lead still went round, and at 4 ms three passed 30 s.
That would also slow the finding of a late leader, so we did not keep it.
`TestProcessorsThatHeartbeatsNearlyFillGoOnSettling` is expected to fail.

## Attack

Nobody has attacked the fix yet.
