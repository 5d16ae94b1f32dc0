# 65. A moved replica has the only new log, but may not lead until the map puts it in service

Mended. 2027-01-05.

## How it showed

The simulator's seed 107056 at f4573d5. Two sites miss the swap of a moving replica's hosts, and return as two others vanish. The group stopped until a fourth site came back.

## Cause

The new host had the vote and the only log that could win. It may not lead until it is in service, the map waits for it to recover, and that needs a leader.
It could pass on only the entries that were still in its memory. The map's own group may have no majority at that moment either.

## Fix

Since commit 60776bc, a replica that hears no leader pulls whatever any peer has committed, from that peer's disk if need be, or else fetches its checkpoint. The uncommitted end of
a log is always in memory, and is offered. So the two sites get the new host's log, and one of them wins. That needs no map, and so covers both halves of the bug.

We did not take the two prototypes. Offering from the disk would send what is now pulled. Having the map put a recovering host in service would gain nothing, since the others need that log before anything can commit.
It would also retire the old host while the new one's state may be in dispute, which is reported as recovering too.

## Tests

`TestANewHostThatRestartsWithTheOnlyWholeLogIsPutInService` and `TestThreeSitesGoOnIfAMovedReplicaHasTheOnlyNewLog`, with the map and without it, fail at f4573d5.
`TestALogThatOnlyAMovingReplicaHoldsIsPassedOn` also has the two sites miss more than the log keeps.

## Cost

`Pull` has a flag that asks for committed entries only, which changes the protocol between replicas.

## Attack

A second reader ran 1,400 fresh seeds of `TestRandomFaultsLeaveTwoWitnesses`, in half of which a replica moves, and none stalled. But the others must now fetch the new host's log during a poll, and the poll did not wait for that. See [bug 102](102-poll-gives-up-on-a-sound-holder.md).

Later the reader took the fix out. Without the pull, all three tests fail, though of the second only the case `coordinator` does. Without the fetching of a checkpoint, all three still pass:
that half is held by `TestARestartedReplicaThatCannotReachTheLeaderRecoversThroughItsPeers`, which then fails. `TestACheckpointIsFetchedFromAPeerThatMayNotLead` now holds it directly, and has a planted bug.
