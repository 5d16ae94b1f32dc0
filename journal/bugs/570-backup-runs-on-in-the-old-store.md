# 570. After a restore, a backup to the old store ran on and stored nothing

Fixed. 2027-01-08. Found by [the review of the restore](../restore-attack.md).

## How it showed

On a real cluster it logged "backup started", and went on writing the index. It had taken the stored map in the place of the new cluster file, and so refused every restored node's credential.
It therefore never saw the map by which it should have stopped.

## Fix

It stops at once if the cluster file is of a later restore than the store. One that has the old cluster file still only finds no node, so the manual now says to hand the new file to the backups.

## Tests

`TestTheClusterFileOfARestoreIsRefusedAnOlderStore`.
