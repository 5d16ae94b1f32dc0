# 863. A backup calls itself current while its replicas lag behind their disks

Mended. 2027-01-09. It was in 1bac1a95. Its id is K19.

## How it showed

A review read it, as what was left of [682](682-backup-behind-lagging-replicas.md). On the tests' stand-in for a cluster, a backup that had stored nothing for 20 s said that it was 1.3 s behind. It was not shown on real processes.

## Cause

Of any three replicas one has saved every committed entry, but none need have applied it. They told only what they had applied.

## Fix

They also tell what they have saved. That is always a little ahead under load, so the backup keeps a short queue of goals, and is current up to the latest that it has reached.
The status also names replicas that have not answered the backup for a minute.
The tests are `TestABackupIsBehindWhileItsReplicasHaveSavedMoreThanTheyHaveApplied`, `TestAnyThreeReplicasTellABackupOfEveryCommittedEntry` and `TestABackupNamesTheSitesThatItCannotReach`.

## Cost

Under load the backup reports about half a second more of lag. A replica of 1bac1a95 tells only what it has applied, and is judged by that.

## The attack on the fix

It was only read, and nothing was found.
