# 140. The status says that coins are missing when only the map's replicas hang

Mended. 2027-01-06.

## How it showed

A tester of the operator's tools found it, with real processes. A shard is added, and then the five replicas of the map are paused. Payments go on, but `kestrel status` says CRITICAL, and that the shards own only half of the ranges.

## Cause

The silent replicas used up all the time that the survey had for learning the map, so it asked no other node, and went by the operator's old cluster file. It ignored that every report named a later version.

## Fix

If the map's replicas cannot vouch for the survey's version, the survey fetches the map from the node at each site that reports the latest one, and then gathers the reports again.
That also covers a survey whose random choice of other nodes falls on ones that have been removed.

## Tests

`TestASurveyFindsTheMapThoughItsReplicasHang` fails without the fix. With the fix, the status in the tester's case goes by the current map, and says that payments are settling.

## Cost

In that case the first survey takes up to twice its timeout.

## Attack

A second tester ran `kestrel status` with the first cluster file after a shard had been added and three sites moved, with the map's replicas paused or dead, and with a site paused as well. All 15 surveys went by the current map, and none said that coins were missing. One was critical because the shards had stalled for some seconds, as a second cluster on the same busy machine did at that moment, and that did not recur.
