# 131. If the sites' rankings differ, an election splits again and again

Mended. 2027-01-05.

## How it showed

In the independent check's plan `settings`, with seed 950008, each site's copy of the cluster's file ranked that site last, and all five restarted together. One coordinator had no leader for 11.5 s, and 131 payments waited over ten seconds.

## Cause

Candidates take turns, and each worked out the order from its own copy of the ranking. Here each put itself last, so all stood at the same moment, and none yielded to another.

## Fix

Each heartbeat gives the rank that its sender has in its own copy. Candidates are ordered by that, and then by site, so all agree on the order. With equal copies the order is as it was.

## Tests

`TestSitesWhoseRankingsDifferElectALeaderAtOnce` fails without the fix. It has the same case on a simulated clock.

## Cost

Heartbeats gain a byte, which is part of protocol version 10.

## Attack

Not yet made.
