# 872. A backup stays on an old map, and is called sound

Mended. 2027-01-10. It was in 1bac1a95.

## How it showed

An outside test of operators' tools founded the map again without a revocation that the backup had seen, restarted the backup, and added a shard. The store was called current and sound.
Its restore lost 1,294 of 2,125 confirmed payments.

## Cause

The backup refused the new map, as a node would, and took its stored one again at each start. It went on calling itself current by the old map's groups.

## Fix

Since [860](860-backup-misses-a-shards-life.md), a backup that hears no replica of its map claims no later payments, and since [871](871-rotation-forgets-a-dead-backup.md) the status names it.
Its stored map now also gives way to a cluster file of a later founding, so a restart with that mends it. The test is `TestTheStoredMapGivesWayToTheClusterFileOfALaterFounding`.

## Cost

The backup then lacks the lost revocation, as the cluster does.

## The attack on the fix

An outside test resumed the three old replicas of the map, and did not restart the backup. They had a leader, so the backup went on claiming, and the restore lost 655 of 1,447 confirmed payments.
To hear a map does not show that the groups obey it. Replicas now tell the backup their version of the map, and nothing counts as current while two of a group have a later one than the backup.
The test is `TestABackupClaimsNothingByAMapThatTheGroupsHaveLeftBehind`. Nodes of 1bac1a95 tell no version.

A store that 1bac1a95 wrote in this state still verified. `verify` now goes by the coordinators' own logs too, and fails if a shard that owns ranges at their end, or a home, has no log (`TestAStoreThatLacksAShardWhichItsMapNeverHadDoesNotVerify`).

## A shard that came and went

That missed a shard which was also drained again in that time. `verify` and a restore now both follow which shards own ranges after every entry from the base's audit on, in the log of the coordinator that numbers audits and makes moves.
If one has no log, `verify` fails and asks for a new base. A restore goes on, since the disaster may come first, but claims no time up to which the store is whole, says why, and asks for all claims since.
It also took complete logs of the other groups to mean that nothing was lost, though a payment could have been answered on the missing shard's vote. That one is now answered "lost in restore".
The tests are `TestAStoreThatLacksAShardWhichCameAndWentDoesNotVerify` and `TestCompleteLogsDoNotSpeakForAShardThatHasNone`.

Demanding a base by this release would have refused every sound old store too, and nodes of 1bac1a95 can mislead a new backup as well.
`backup status` reads no log, so it cannot see this. It says that only `verify` can.

## A second reader

Reading found no false alarm around a drain. A shard that owned ranges at the base's audit has a checkpoint in the base, and one that was emptied before it is never gathered.
A payment that was decided at the missing shard, five hours before the logs end, is listed as lost, lies in the lost span, and is redone if claimed (`TestAnOldPaymentAtAShardThatHasNoLogIsAskedFor`).
Counting the owners after every entry takes 24 µs at the default 16,384 ranges, in the replay of one group. We left that.
