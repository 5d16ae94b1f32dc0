# 871. A rotation, or a new founding of the map, ends the alarm for a dead backup

Mended from level 3. 2027-01-09. It was in 1bac1a95.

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

## The cure

2027-01-10. From level 3 the map lists each backup that has a store. Its leader logs the list whenever that differs from what it has heard, and every replica awaits each entry that is new in the map.
So the rules for rotations and revocations stay in one place, and serve the lower levels too. `refound-map` copies the list, and a restore empties it.

We had planned for the backup to log itself, and wait for the commit. That needs a second set of those rules, and would not list a backup that died before the upgrade.
The price is that a backup is unlisted for its first second, in which five disks would have to be lost.

The tests are `TestADeadBackupIsStillMissedByAReplicaWithANewDisk`, `TestTheMapListsEachBackupUntilItsCredentialIsRevoked` and `TestALiveBackupDoesNotSpeakForADeadOneOfItsNameAfterANewFoundingOfTheMap`. Nobody has attacked it yet.

Below level 3 no fix exists. Five new disks keep only what the map has, and the map may have no new field until the upgrade is finalised. The guarantees list that.
