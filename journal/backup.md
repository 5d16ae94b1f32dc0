# Shipping a backup, and the archive of old outcomes

2027-01-08. The five replicas were the only copies, and sealed outcomes fill every coordinator's disk by 147 GB a day. [The review](restore-review.md) of the design
says what shipping must store. This is what was built of it, and where that differs. [The restore](restore.md) came later.

## Choices

| question | chosen | rejected, and why |
|---|---|---|
| How do files outlast a copy (B15)? | The directory keeps a lent checkpoint's files out of its sweep, for two minutes after each read. | Opening them all takes a descriptor for each of thousands of volumes. Hard links need a second directory, which `storage.FS` lacks. |
| What is an object? | A piece of 4 MiB, or a run of up to 8 MiB. A file is a list of its pieces' SHA-256. | Whole files of up to 4 GiB need streams, multipart uploads and timeouts that follow progress. With 0.1% loss one connection carries under 1 MB/s by Mathis's formula, so pieces must go side by side anyway. |
| How does pruning spare a base under way (B16)? | Each name begins with the number of the index record at which its work began. New work uses only new names and those of the newest base. | With names of content alone, a backup can store an object again just before `prune` deletes it. A grace period would rest on two hosts' clocks, and a lock can be left behind. |
| Which records does a base need? | It asks for checkpoints later than what is stored, so it needs only records from its own number on. | A quiet group's checkpoint may be days old, and pruning would have to keep the whole index back to it. |
| When is the audit run? | After the copies. A site that fails is then replaced by another. | An audit just after borrowing shortens a replay by minutes, but any failed copy needs a new audit. |
| Who has an alarm when the backup is dead? | Replicas of the map save the names of backups that have spoken, until those are revoked. | Memory alone turns a dead backup into one "never begun" at the next restart. A command to the map would need a majority, and a level. |
| Which site is believed? | The second highest applied index, the third lowest start of the log, and the second freshest report. | The extremes, which one stolen replica chooses. |

A file's name has a checksum that a thief can forge. So a stored file stands for another site's only once that site has given the same SHA-256, or two have.
`verify` compares a keyed sum of SHA-256 over a shard's coins, and the SHA-256 of each bucket of outcomes, wherever a replica has it.

The first version ended the alarm for a gap with the next base. In a test that came within two seconds, and the alarm was never shown. It now lasts two minutes at least.

Closing a base first took one group after another, and read the replicas' newest claims each time. So each group added a second, which a test found by chance. All now close together.

## The archive

The setting is in the replica's own directory, as that for anchors is, so no cluster file gains a key. A volume is still bound on the main disk, and moves afterwards.
It leaves a stub with its size. A start and a sweep then touch only the main disk, and a read that hangs is left behind after three seconds.
Writing volumes straight to the archive was rejected, since binding is part of a checkpoint, and any error of a write stops the process.
A probe tells a bad file, which is fetched again, from a bad archive, which is not.

## Figures

Two cores with IFMA, shared by all the nodes, the load, the backup and a compiler: `kestrel-lab bench --local --workload payday --rate 1000 --duration 9s --change backup`.
The first base took 6 s, and `verify` replayed it and balanced. No answer was wrong. Waits on so crowded a machine say nothing.

Five later runs, with a million coins or four, gave no figures. The machine's load average was 80 to 180, and a CI run of higher priority had those cores for part of the time.
Two never got past the audit before the load, and one had no backup, so the backup was not the cause of those three.
A sixth, at 200 a second with a million coins, had its base in 8.3 s, was at most 1.9 s behind, and verified in 0.5 s. The worst second's p99 rose from 0.35 s to 1.25 s during that base, on those two cores.

Three runs at the peak (`--rate 170000 --duration 30s`) had 32 threads without IFMA, of which 6.1, 10.5 and 7.4 were stolen. They confirmed 170,000, 145,000 and 170,000 a second,
with a p99 of 1.4, 12.1 and 0.9 s. Each base replayed and balanced, and no answer was wrong. That misses the p99 of 0.4 s.
No run lacked a backup, so they do not show how much of it the backup caused. Nothing has been measured with checkpoints of gigabytes.

## A million payments a second

2027-01-10. The logs then grow by about 160 MB a second, scaling from the figure at 170,000, which is up to 20 MB for each of eight shards. Each group had its own worker already, but that fetched a run, had it confirmed and wrote it, in turn.
It now fetches on while up to four runs are written, and lists them in order. This is the worst lag in 100 s, on a fake clock, with sites 60 ms away that send 100 MB a second, and a store that takes 240 ms for a run.

| one log, in MB a second | 12 | 16 | 21 | 28 | 42 |
|---|---|---|---|---|---|
| one step at a time | 2.4 s | 2.8 s | 19 s | 45 s | 70 s |
| writes beside the fetches | 2.2 s | 2.4 s | 2.2 s | 2.7 s | 24 s |

The limit is now about 37 MB a second for each group: a run's two requests still wait for each other. Several processes would need several writers of one index, and 160 MB a second should fit one host.
**No real backup has run at that rate,** so its processor time and its cost to the replicas are not measured. A base of 8 billion coins takes over two hours at the default limit on copying.

## Details from the manual

These were moved here when [the manual was shortened](a-shorter-manual.md), and describe a4a3336f.

A store has an object named `identity`, and nothing is written where that is missing. If the store vanishes, as when its file system is unmounted, a running backup
raises an alarm and waits for it, and one that is starting refuses. To begin afresh, name another directory or prefix, or issue a new credential if the backup has not run since a `refound-map`.
A store is begun only once three of the map's
replicas say that this backup had none there. In a directory it also needs `--mount-point`, which says where the store's file system must be mounted, and is `/` for the host's own. A container cannot see that its host has lent it a bare mount point, so check that before the first start.

| what | when | on whose word |
|---|---|---|
| each group's new log entries | every second | two sites give the same SHA-256 |
| the map, `cluster.toml` and `ca.pem` | when the map changes | the map's signatures |
| a *base*: two sites' checkpoints of every group, with all older outcomes, and then the number of an audit | every hour, and after a gap, damage, or a change of groups | `verify` compares the two |
| the index, which lists the rest | about every second | numbered, chained and signed by the backup's credential |

A file that the last base has is not copied again. If the backup is killed during a base, it keeps the volumes of old outcomes that it has copied, which the folder `copied` lists meanwhile. It copies the coins and the recent outcomes afresh.

`status` and `verify` say up to when the store has all payments, by the rule that a restore goes by: every group that has worked since the base has an unbroken log.
Otherwise they name the gap, and exit with 1. That time moves on only while three proven replicas of each group answer, not counting one whose vote is [passing to a new host](../docs/changing.md), or one that is known to have lost its vote to a clone, another disk or another host. Any command gives up on a store that makes no progress for a minute.

`verify` reads every object, and names each that is missing or altered. It loads both checkpoints of each group into the real state machine, brings them to one entry, and compares
their contents. It replays the logs to their ends, and checks that every group which they have given coins or payments since the base has a log, and that the coins which the base's audit counted add up to the supply. It needs the coin key and the memory of one replica, but no cluster. It changes nothing.

A copy of a running store, with objects that are later than its index, can be restored, but `verify` names the records that it lacks. Stop the backup to copy its store.

`prune` removes the bases that are older than the period, and what only they need. It never removes the newest, or what a restore's build uses. The backup may be running, and the store may be full. A `verify` that it overtakes goes on to check what is left.
It removes nothing if an object of a base that stays is missing. It also reads the newest base and the log since, and removes nothing if any of that is altered.
