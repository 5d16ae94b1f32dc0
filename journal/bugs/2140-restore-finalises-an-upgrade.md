# 2140. A restore finalises an upgrade

Mended. 2027-01-09. An outside test of the operator's tools found it. It broke U2, and was never released.

## How it showed

A cluster of 1bac1a95 was upgraded, not finalised, and restored. It came back at level 2, where 1bac1a95 exits with 78. Nothing said so.

## Cause

A restore always built at the newest level. That was harmless while the newest was also the first to have restores.

## Fix

It builds at the highest level of any map or log, and at 1 at least. The plan says which. Three things had come to need level 2:

| what | where it is now |
|---|---|
| The time for which coordinators wait ([1720](1720-restored-time-is-ahead.md)) | In the build, and in each replica's `first-checkpoint`, which is gone once that is founded. 1bac1a95 refuses both, so it can found no coordinator early, and `--instead-of` stays safe. |
| The date of the restore, for time locks ([1300](1300-time-locks-after-a-restore.md)) | It is the end of the lost span, as it always was if anything was lost. An empty span now has that end too. |
| The tails of redone claims | They are dropped at level 1, where no outcome has one. |

The other way was to say that a restore finalises. The promise has no such exception, and a disaster just after an upgrade is when an operator most wants to go back.

## Cost

A cluster that is restored at level 1 lacks level 2's guards until it is finalised, as it did before the disaster.
The fetch and each replica's first start need this release, and so does a later `--from-build`.
In `keys.json`, a restore that lost nothing has two equal times in place of two zeros.

## Tests

`TestAnUpgradeCanBeRolledBackAfterARestore` runs 1bac1a95's nodes on the restored files. See also `TestARestoredMapKeepsTheHighestLevelOfItsCopies`, `TestARestoreKeepsALevelThatOnlyTheLogsHaveReached` and `TestTheFirstCheckpointOfAnEarlierReleaseIsRead`.
The simulator's restores now keep their level too.

The tester's run was repeated, and then rolled back, upgraded again and finalised, all under load. None of 1,583 answers changed.

## Attack

A second reader found no wrong answer. On real processes, mostly under load, these kept every confirmation:

- 1bac1a95 on new bundles. Its coordinators and shards exit with 78, and this release then founds them.
- A rollback of three sites, and then of all five. Also one after a restore that lost nothing, and one after a restore from level 0.
- Builds of 1bac1a95, fetched by either release, and its bundles under mixed founders.
- `--from-build` after a change of issuer, a later finalise, and a restore at level 2.

Nodes that were started early settled nothing before their time, and a reservation was not reclaimed early. A former issuer was tried only through `kestrel mint`, which refuses. `--instead-of` was only read, and its tests run.

CI no longer simulated any restore at level 2, so `TestADisasterAtTheNewestLevelIsRestored` was added.
A restore can now lose a finalise, like any other late change. The guide says so.

One lead was only read: a coordinator whose `first-checkpoint` is missing at its start, and is copied in while it asks its peers, does not wait. Three would have to do that.
