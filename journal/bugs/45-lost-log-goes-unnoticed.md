# 45. A running replica never notices that its log or manifest is gone

Mended. 2027-01-05.

## How it showed

The third outside trials emptied three of a running shard's directories. The replicas went on with unlinked logs, the status said that any two sites could be lost, and after a restart the shard had no majority.

## Cause

The scrub read only the files of the checkpoint. A quiet group never replaces its manifest or its log, so nothing read those before the next start.

## Fix

A second scrub keeps its own time, since a pass over a large checkpoint takes days.

- Every three seconds it looks for the manifest, and for the very file of the log that is being written. It writes the first again. Without the second the process stops, since no promise could be kept.
  An append to an emptied directory fails at once, because the marks cannot be renamed.
- Every minute it reads the manifest, and every record from the checkpoint on, from the device and not from the page cache. Damage makes the log begin later, and the replica saves a checkpoint from memory.
  It also adds a record, because a replica that restarts with its last record damaged loses its identity. The prototype left that to the next entry.

A second reader found that the removal of the empty last segment went unnoticed too. The log then stopped when it came to need it, and left a gap that cost the replica its identity. It is now made again
(`TestTheEmptySegmentMayBeRemovedFromThreeRunningReplicas`).

## Tests

`TestARunningReplicaNoticesThatItsLogOrManifestIsLost` failed for all three of its harms, and has gained a fourth, to the last record. `TestALogNoticesThatItsEndHasBeenRemovedOrReplaced` and
`TestAnInspectionFindsAFlippedBitInAnyRecordAfterTheCheckpoint` test the parts. The planted bugs are `removed-log-goes-unnoticed`, `lost-manifest-goes-unnoticed` and `damaged-last-record-stays-last`.
No test covers the dropping of the cache, which needs a device that rots.

## Cost

Each replica reads up to a checkpoint's worth of log, 32 MiB, once a minute, at no more than 5 MiB a second. The status can still be wrong for three seconds after a removal, and for a minute after rot.

## Attack

A second reader removed the empty last segment at three running replicas, and that stopped the group for good. It is mended, as is told above.
The reader also went through the races of the scrub with an append, with a new segment and with a new manifest, and found none that stops a sound replica.
