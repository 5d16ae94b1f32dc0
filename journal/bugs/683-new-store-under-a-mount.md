# 683. A backup begins a new store on a file system that is not mounted

Mended. 2027-01-08. It was never released.

## How it showed

A review read it. After a reboot the store's file system is not mounted. `backup run` made the directory on the host's own disk, and the status was soon healthy. All that it copied would be lost with that host, or hidden by the next mount.

## Fix

The map's replicas already remember each backup. They now also remember a hash of the place where it has written. A backup that finds its store empty asks them first, and stops if most of three know that place.
The status then calls it silent. `TestABackupFollowsAChangingClusterAndRaisesItsAlarms` takes the store away.

| other option | why not |
|---|---|
| The operator makes the directory, as for a bucket. | A store at the mount point itself would pass. |
| A note on the backup's host. | A container forgets it, and its files may be read-only. |

## Cost

A store that was emptied on purpose needs a new name. If no replica of the map answers, the backup begins anyway, since any copy is better than none. Its very first start has nothing to go by.
