# Upgrades by levels

2027-01-08. Current.

**Problem.** At bccdaaf2 every link compared one protocol version, and every entry and checkpoint one format. So a changed message meant stopping
all five sites, and a changed format meant a new cluster. An earlier experiment also showed that even a harmless field is not harmless: when a rolling
restart added one to a receipt, 70 of 75 shard replicas reported divergence, because witnesses and digests hash encodings.

## As built

- The map's topology holds a level. An entry's or a checkpoint's first byte is 9 plus its level, so bccdaaf2's bytes are level 0 as they stand.
- **The codec carries the level** of whatever it codes: a frame's comes from its kind, an entry's from its first byte, and a hash's or a checkpoint's from the group's last entry.
  One `c.Since` in a shared type, such as a swap, is therefore right in all of those places.
- A changed message is one row in `laterKinds`. `KindOf` gives the first kind, so no rule about lanes, senders or relays needs to know.
- A leader writes at the map's level at once, and only messages wait five seconds. A receiver may have seen the rise later than the sender, and must be able to log what it takes.
- A release refuses any command of the map that it cannot read whole. The next release refuses the same command below its level. So both do nothing with it.
- A later map stops a node only if the map's replicas at three sites, in service by the node's own copy, have signed it, and its version is newer.
  The old check before decoding counted any three certificates, even one three times. That was harmless while an unknown format was only logged.
- `kestrel node --check` runs the code of a real start on a view of the directory that discards writes.

## What we did not build

We reasoned about these, and measured none.

| option | why not |
|---|---|
| Resetting the witnesses' record at the entry that switches, as the design said | One testimony covers all earlier entries only because records that have differed differ for good. After a reset, a follower's word on the switch would release a wrong vote on the entry before it. The planted bug `new-level-resets-the-record` is that design, and its test shows the release. Nor is a reset needed, since each entry's results are hashed at that entry's level. |
| A table of formats for each machine and level | A level that leaves a machine alone would spare it a switch, which costs nothing. The table could be forgotten. |
| A second type for each changed message | Every `switch` and every test of a frame's kind would need both. |
| Waiting five seconds after each start too | A node that restarts could then send nothing that needs the new kinds, such as stamped payments. The map that a process starts with counts at once. |
| Saving the later map that stops an old program | It would replace a copy that the node can read with one that it cannot check in full. The node hears it again within a second of any start. |
| Checking a copy of the directory | It doubles the disk, and a copy of a running replica is not consistent either. The view keeps files open instead, and fixes the segments' sizes from the last to the first. |
| Telling programs apart by a hash of the file | An operator's laptop and the nodes may be built for different processors. |

## What the tests saw

The next release exists only as an overlay, `internal/lab/nextlevel/next.edits`. It has three revised kinds and a new one, new bytes in entries, receipts and checkpoints,
a verb, a field of the map and a format of payments.

| trap | test |
|---|---|
| A1, hashes | `TestTrapA1…` in `witness`; `TestNextLevelIsReachedInAnyOrderWithNoDifference`; `TestTheCheckReplaysTheStoredDataOfTheReleaseAndWritesNothing` |
| A2, genesis | `TestTrapA2TheLayoutVersionNeverRises` |
| A3, old clients | `TestTrapA3TheClusterFileGainsNoKey`, `TestTrapA3TheReleasedProgramIsAClientAfterAFinalise` |
| A4, later maps | `TestTrapA4OnlyThreeSitesLaterMapStopsANode`, `TestEveryNewFieldAndVerbHasALevel` |
| A5, a site that slept; A8, rollback | `TestPromisesHoldThroughAnUpgradeARollbackAndAFinalise` |
| A6, later payments | `TestTrapA6ALaterFormatOfPaymentsIsNeverCalledInvalid` |
| A7, new content in old entries | `TestTrapA7…` in `clustermap`; `TestNextLevelContentIsRefusedUntilTheLevelRises`, `TestNextLevelOrderCountsForNothingInAnOldEntry` |

With three real programs on three cores, at 100 payments a second, the fifth row's test confirmed 7,361 payments through 14 rolling restarts of a site.
No answer was wrong, and the longest wait was 1.0 s. The wait at the peak rate has not been measured.
One process holds one release, so the stories mix the nodes' maps and checkpoints, and only the real processes mix programs.

That test's first two runs never finished their final reads. We suspected the placement of a validator that had lost its map. The cause was a check of
look-ups, made that morning, which refused a coin that the workload asks about. It was mended in the validator.

**A trap that the design lacked.** The map's replicas sign its bytes, and those hold each job's words of progress, which come from package `health`.
So rewording a message is a change of format. `TestTheLogsOfEarlierReleasesKeepTheirMeaning` replays 368 entries that bccdaaf2's code accepted, and all gave the same hashes.

**Following the manual** from bccdaaf2, on loopback and without systemd, worked, also with a site away and three vouched for.
It found that `upgrade status` told the operator to wait for site a, or excuse it, when a was only waiting for the lost site e. It now names the lost site first.
When we started bccdaaf2 again afterwards, the replicas that we looked at stopped at their first new log entry, and the new program then balanced its audit.

## Details from the manual

These were moved here when [the manual was shortened](a-shorter-manual.md), and describe a4a3336f.

A wallet file of version 4 or 5 is converted when it is first opened, which reads all of it once. Earlier programs then call it damaged, and leave it as it is. It is not: don't follow their advice to restore it.
A file that has no mirror starts one, unless its first command is `kestrel wallet mirror --none`.

A wallet file with a passphrase is of version 7 if this release has created or restored it, or changed that passphrase. Earlier programs call that damaged too, even while it is served, though they can restore from its mirror. Files of version 6 are not converted.

An owner's key follows from its name, and earlier programs did not normalise names. To bring back such an owner after a restore without the mirror, use `kestrel wallet add --exact`.
