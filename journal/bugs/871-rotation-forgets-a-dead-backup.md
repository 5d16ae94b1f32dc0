# 871. A rotation, or a new founding of the map, ends the alarm for a dead backup

Mended in part. 2027-01-09. It was in 1bac1a95.

## How it showed

An outside test of operators' tools killed the backup, and rotated the authority. The status went from "is silent" to healthy, with "No backup has been begun". So it did after `refound-map`.

## Cause

The map's replicas forgot a backup whose credential was revoked, though it had been issued another. New replicas took their lack of a list for an empty one.

## Fix

A backup is awaited under the next credential of its name, with its place. A replica that founds the map again awaits every backup whose credential the map admits.
Listing begun backups in the map itself would be exact, but needs a level.
The test is `TestADeadBackupIsStillMissedAfterARotationOrANewFoundingOfTheMap`. The outside test holds for a rotation, a replacement and a new founding.

## Cost

After `refound-map`, a credential that was issued and never used raises the alarm until it is revoked. A backup is still forgotten if it stays dead while all five replicas of the map are moved or given new disks.

## The attack on the fix

An outside test found that the new replicas said "no store was here" of a backup that they only awaited, so it began one on a bare mount point. They now refuse that credential any empty store.
One lead stays open: after a new founding, a live backup ends the wait for a dead one whose credential has the same name.

A later tester found that the new credential was refused an empty store too, once the lost one had been revoked. Only the serial that was awaited is now refused, which the same test covers.

## What the next level must carry

Nothing is built. The map must list each backup that has begun a store: its credential's name and serial, the hash of its place, and the store's identity.

- A new command in the map's log adds one. A backup waits for it to commit before it writes the identity, which replaces asking three replicas. One that carries on an older store sends it too.
- Only the operator's revocation removes one. A rotation passes it to the next serial, and `refound-map` copies the list from the map that it starts from. A restore empties it, since it needs new stores.
- The status awaits each entry by its store's identity, so a live backup never speaks for a dead one of the same name. How far each is behind stays out of the log.

The replicas' own files of backups can go once the level is finalised, after their entries have been proposed.

## The expected failure

`TestADeadBackupIsStillMissedByAReplicaWithANewDisk`.
