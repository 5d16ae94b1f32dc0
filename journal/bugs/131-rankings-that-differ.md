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

The first case was run again at `acc8355`, with its seed. No payment that was sent after the restart waited over 2.5 s.

## Cost

Heartbeats gain a byte, which is part of protocol version 10.

## Attack

A second reader gave each site a random ranking, in 300 runs with a power cut, a slow leader, or one or two lost sites. Before the fix, some had no leader after a minute, even with only the leader lost.
With it, every run had one election, which took at most 0.8 s, or 2.7 s if a poll had to wait for two lost sites.
