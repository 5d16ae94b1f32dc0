# What a backup's store may claim

2027-01-09.

## The problem

A store said that it had all payments, and its restore lost four fifths of them ([bug 860](bugs/860-backup-misses-a-shards-life.md)). Each log that it had was whole. Nothing asked whether it had every log.

## The options

| option | for | against |
|---|---|---|
| The backup keeps the map's `NextShard` in each record, and notes a gap. | It is small. | Readers still take the writer's word, so a store that 1bac1a95 has spoiled stays "sound". |
| `verify` fails if a coordinator's entry names a shard with no log. | It is exact, and needs no map. | It needs a replay and the coin key, so neither the backup nor `backup status` can use it. It is wrong for the last second, in which a new shard may have no run yet. |
| `verify` runs a whole restore. | It is the question itself. | It needs the memory of all shards at once, and not of one replica. |
| Compare the base's stored map with the newest. | Every store has both. The backup, `status`, `verify` and the restore can all afford it. | It holds only if the backup has heard the newest map. |

## The choice

The last, with the backup's time bounded by when it last heard the map, and by the groups' own word that they go by no later one. A shard's number is never used twice once it has worked, so two maps show every shard that was removed between them.
Coordinators are never removed.

A shard that was called off before it worked leaves a hole in the numbers if a later one was added beside it. The map's last 16 jobs tell such a hole from a shard. Beyond those it counts as a gap, which costs one base.

The test over random histories runs on a stand-in for the cluster, whose entries no state machine could apply. It shows that a restore is given every entry. That it then redoes every payment is left to the restore's own tests, and to one test on real processes.
