# 124. Damaged replicas wait for ever beside a move that the map has not ended

Mended. 2027-01-05.

## How it showed

In seed 50005852 of the simulator, at `12eb9ee`, a replica's new host had taken the vote, but the map stood still and had not put that host in service. Two other replicas then could not read their logs.
They waited for three others for good, though three sites voted, so the group had no site to spare. No answer was wrong. About one seed in 4,000 showed it.

## Cause

A replica gives up its identity only if three others can spare it. It counted only the hosts that the map has in service, and the old host was no longer a voter.

## Fix

It counts the sites at which either host votes and is whole (`directory.canBeSpared`). A site counts once, also while both of its hosts vote.

## Tests

`TestDamagedReplicasStartOverBesideAMoveThatTheMapHasNotEnded` failed before.

## Cost

None.

## Attack

A second reader ran 500 random groups whose move stood still at the swap. Two sites lost the ends of their logs, were wiped or restored, and lost any kinds of frame. No entry was lost, and every replica voted again once the faults had ended.

Another ran 200 random forms, in which one or two replicas lost the ends of their logs at some moment of the swap. The old host, the new host, another site or two of those were away for up to 15 s.
No entry was lost, and every damaged replica voted again.
