# 77. Repairs that never end

Mended. 2027-01-05.

## How it showed

The third outside trials found three. Payments went on in each, but the group could lose no further site.

1. An outvoted replica and two that could not read their promises waited for one another.
2. Three running replicas each had a damaged file that no peer had, and none would copy either of the two whole peers.
3. With a very small `log_kept_bytes`, a replica's log always began after its peers' checkpoints, or it fetched checkpoints without end.

## Cause

A running replica could take a peer's checkpoint only by first giving up its own, and so had to wait until three whole peers could spare it.

## Fix

A running replica that cannot be spared now fetches the peer's checkpoint beside its own. It keeps its state, its log and its vote, and goes on saving, until all of that has arrived.

- One that lacks a file does so as soon as its peers have failed to supply it.
- One that is outvoted does so when all the peers that do not vote are up, and cannot read their promises. They have no opinion to give, so waiting would teach it nothing.
  They show that they are up by the `Hail` of [bug 57](57-new-host-discards-its-identity.md). Once it is whole they can be spared, by the same rule as ever.

Neither prototype was taken. One gave up an identity beside only two whole checkpoints, which weakens a promise. The other gave up a right state before anything had been fetched, and could stop a group.

The third case ends with the offer of [bug 68](68-no-witness-after-crashes.md). A second reader found it again in a running replica, which went on dropping its log while it fetched.
Such a replica now keeps up to eight times the usual log meanwhile (`TestARunningReplicaWithAShortLogMendsAFileOfItsOwn`). And `log_kept_bytes` must now be at least 1 MiB. No fixed floor suits every load:
the log must still hold what is written while a checkpoint is loaded, as [the reference](../../docs/reference/cluster-file.md) now says.

## Tests

`TestAnOutvotedReplicaAndTwoDamagedOnesDoNotWaitForEachOther`, `TestThreeRunningReplicasMendFilesOfTheirOwn` and `TestAnOutvotedReplicaWithAShortLogIsRepaired` are the three cases.
`TestARunningStateIsKeptUntilThePeersCheckpointHasCome` and `TestAReplicaThatGoesOnSavingKeepsWhatItFetches` guard the fix, with the planted bug `own-save-forgets-the-copy`.

## Cost

Such a replica needs room for two checkpoints and the longer log, and answers nobody while it loads the new one. If it is one of the only two witnesses, payments wait for that load. A cluster file with a shorter log is refused.

## Attack

A second reader ran 900 random runs in which running replicas also lose files, manifests are removed, and backups are restored in place. None lost an entry, stalled or lacked a witness.
But in five a repair never ended. A running replica that lacked a file went on saving, and its log of about a second always began after the checkpoints that its peers had confirmed.
That is mended above, with the reader's script as its test.
