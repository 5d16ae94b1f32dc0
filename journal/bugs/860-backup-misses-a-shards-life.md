# 860. A backup that missed a shard's whole life is called sound

Mended. 2027-01-09. It was in 1bac1a95. Its id is X2.

## How it showed

An outside test of restores stopped the backup, added a shard, drained it, and started the backup again. The status and `verify` said that the store had all payments up to a second ago.
Its restore lost 3,809 of 4,696 confirmed payments.

## Cause

The backup noted a gap only for a group that its index had. `verify`, `backup status` and the restore each worked out for themselves what the store was worth, and none asked which groups had worked.

## Fix

All three now take one `Source`, whose rule is in `whole.go`; [the decision](../what-a-store-may-claim.md) has the options. The backup notes such a shard as a gap, and takes a base.
It compares with the map of its newest base, so it also mends a store in which 1bac1a95 left the hole. The same mistake was in five more places.

- A backup that could not hear the map, but reached the groups that it knew, called itself current. It is now current only up to when it last heard the map.
- It could complete a base meanwhile, without a shard that the base's audit had read. The first fix missed that.
- A plan from an older base claimed all payments across a shard whose log had been cut short.
- The plan left out a shard that came and went after the backup's end, and so could call every log complete.
- A base could wipe a gap from the record before the index had it.

`TestWhatAStoreClaimsCanBeRestored` draws 40 histories of changes, absences, dropped logs and prunings. Every second it compares the claim from each base with what the groups had committed.
It also found that bases which failed during an outage held up the one after a gap by minutes. A gap now ends that pause, and a base that can no longer count is given up at once.
The other tests are `TestAStoreThatMissedAShardsWholeLifeClaimsNothingUntilItsNextBase`, `TestAShardThatTheIndexNeverMentionsIsFoundAndBringsANewBase`, `TestNoBaseIsTakenByAMapThatMayBeOld`,
`TestThePlanNamesAShardOfWhichTheStoreHasNothing`, and on real processes `TestARestoreHasAllThatABackupClaimsAfterItMissedAShardsLife`. The outside test now loses none of 12,936.

## Cost

While the map has no leader, the backup copies on, but counts as behind and completes no base. It asks for the map twice a second, and not once. `backup status` reads the index since the newest base, which is about 3,600 records.

## The attack on the fix

An outside test tried an addition that was called off, a stale stored map, and a map on old disks. Nothing was lost. A map that the groups no longer obey did get past: see [872](872-backup-stays-on-an-old-map.md).
