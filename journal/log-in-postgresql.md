# A wallet's log in PostgreSQL

2027-01-10, from 1952eb96. Current. [The guide](../docs/bank.md) says how to run it.

## The problem

A bank had its recovery phrase and a fresh copy of both files. Then 1,000 customers each paid 250 of their 10,000, and its machine was lost with both disks. They should have held 9,750,000, and could spend nothing, since only that machine knew their change.
A second service on the same files was refused, and a restore from the mirror replayed all history, at about 7,000 sales a second.

## The choices

Only the chosen options were built. The others were weighed by argument.

| question | chosen | instead of | why |
|---|---|---|---|
| What does the database hold? | One sealed record for each commit, with the rows that it wrote. | Tables of coins and payments. | The wallet's rules would be written twice, or each read would cross the network. Its operators could also read and change them. |
| What is the file? | A whole copy, still synced. | An unsynced cache. | A power cut would then need a new file, and a file that is ahead is what shows a database that has gone back. The sync is the next thing to take off a commit's path. |
| Who may append? | Whoever is named in the log's row, which each append changes. | An advisory lock. | That lock ends with a connection and is not replicated, so it says nothing after a failover. |
| What if a commit's answer is lost? | Make the same write again. | Read whether it is there. | A server shows a commit that no standby has, once its wait is cancelled or it restarts. Only a later commit that succeeds proves the earlier one safe. |
| What may a standby read? | The records that the writer has since confirmed. | All that it can see. | It could otherwise keep a record that a failover then drops, and would take the database for one that was put back. |
| How are a replaced writer's reads stopped? | A lease of 1.5 s, where a standby waits 2. | A query for each read. | A sale has about ten reads. No write depends on a clock. |
| How is a second server checked? | By the settings, before and after each commit, and by treating a warning as a failure. | `pg_stat_replication`. | That needs more rights, and another round trip. It would not show a second *machine* either. |
| How is the primary found? | By asking all servers at once. | pgx's own list. | That tries them in turn, and returns to a primary that has been replaced but still answers. |
| Where is the sealed seed? | Only in the files. | In the database too. | Its readers could then guess at the passphrase. So a new machine needs the phrase, or a copy of a file. |
| How is an earlier release kept out? | The state's seal has another context, so it calls the file damaged. | A new version in the header. | The version also says whether keys are hidden, and the move would need a second copy of the file. Left alone, that release would start a mirror and go on. |

Each record is sealed to the one before, so a record that is changed, moved or left out stops a reader. A snapshot is one commit of the file, in pieces of 1 MiB, and is read back before it counts.

## The runs

The cluster, the instances, the database's servers and the callers all shared three cores and one disk, on a machine whose load was near 200. So waits are long, and the database's round trip is a socket's.

`TestABankOnADatabaseOutlivesItsMachines` has 100 callers sell without a pause, with no delay between the cluster's sites. It times each fault until a whole sale that began after it has ended, which takes 0.9 to 1.9 s with no fault. The books agreed in each run.

| fault | seconds, in three runs |
|---|---|
| the writer is killed, and its files are removed | 3.4, 3.4, 3.9 |
| the writer is paused | 3.0, 3.3, 2.8 |
| the primary is frozen, and a standby is promoted | 2.4, 3.1, 2.2 |
| the writer is told to stop | 1.6, 3.1, 1.2 |

A bank of a million owners, of whom 2,000 traded, ran on the `reference` network, with one standby of each kind. Each figure is of 10 s.

| | on files | on PostgreSQL |
|---|---|---|
| a sale's median at 40 a second | 1.6, 1.4 s | 1.9, 1.6 s |
| the same at 200 a second, which overloads those cores | 4.0, 4.8 s | 3.5, 2.9 s |
| CPU for a sale at 200 a second: the writer | 5.2, 5.6 ms | 4.7, 4.4 ms |
| the standby; both of the database's servers | | 0.5, 0.4 ms; 0.7, 0.7 ms |
| the log's growth for a sale | | 2.7 KB |

Moving that bank in took 2.2 and 1.5 s, for a snapshot of 23 MB. A new file took 5.2 and 4.5 s. 

**There the first whole sale after the writer's loss ended 5.3 s later, and 5.9 s under the overload, which misses the target of 5.** The standby waits 2 s. The rest is mostly a new writer's look, and the two marks that a store which has just opened leaves for a change. [The fence](one-fence.md) would remove both.

## Wrong guesses

- We first had the standby wait 2.5 s. Sales then resumed 4.2 s after a loss, since the new writer's look and marks come on top, and that left too little slack.
- Giving up a snapshot let its pieces be dropped, while its last statement could still be waiting to publish it. The log's row now names the one snapshot that may be published.
- A writer can lose its lease between a commit and its answer. We first gave the plain error for that, which tells a caller that nothing was saved.

## A second reader's attack

It found three faults within minutes, each with a test: [3850](bugs/3850-refill-overwrites-a-file.md), [3851](bugs/3851-standby-takes-a-database-that-is-behind.md) and [3852](bugs/3852-server-that-can-have-no-standby.md).
By reading, it also found that a refill never asked the old database, and that a late append could lower the number of the last confirmed record. All are mended.

## What is left

- **A database that is put back is noticed only by a file that is ahead of it, or by marks.** [The fence](one-fence.md) is to mend that.
- There is one partition. A log has a name, and all else is by log, so each partition can be a store with a log, a writer and standbys of its own. Routing calls to it, and one feed over all, are not designed.
- No record is ever removed. One that is older than the snapshot serves only to show that an old file belongs to this history, for which its id would do.
- The snapshot is read back once, and not again until it is needed.
- Each append changes one row. A long transaction in the same database, such as a dump, keeps that row's old versions, which may slow appends. We did not measure that.

## What a bank may meet

- The database has three tables, whose names begin with `kestrel_`, and several wallets can share them. It keeps every record, and one snapshot, which the writer replaces once the later records have outgrown it.
- After a take-over, the first sales can take three seconds more. After a new primary can commit, calls go on in about a second.
- A copy of a wallet file that nothing has open can start a standby, in place of `restore --database`. Earlier releases call such a file damaged.
- A file that has more than its database refuses to use it, and stops every other instance from doing so. If no such file is left, or an older one takes over first, the store loses its next turn, and is stale before it pays or sells anything.
