# 206. A disk that is mounted late is written over

Fixed. 2027-01-08.

## How it showed

All nodes were restarted, and three sites' disks were mounted 60 ms after their replicas had begun to fetch. Five of seven runs lost one sound disk each.

## Cause

A replica locked and synced its directory by descriptor, and did everything else by path. It started beneath the mount point, found nothing, and took a new identity.
The mount then gave the path to the real disk, whose manifest the replica replaced, and whose checkpoint it swept away. The unit did not wait for the mount either.

## Fix

`storage.Dir` reaches every file through an `os.Root` of the directory that it locked, and so do the founding tokens.
Before it syncs the directory or identifies a file, it checks that the path still names that directory, and the node stops if not. Its next start reads the real disk.
Each unit has `RequiresMountsFor=` for the data and the anchors.

Listing is the one call that goes round `os.Root`, by `openat` on the same descriptor. It must not look at each inode, since one may be corrupt.

## Tests

`TestADiskThatIsMountedLateIsNotWrittenOver` and `TestAReplicaStopsOnceItsPathNamesAnotherDirectory` both fail without the fix.
The scene `late-mount` of `internal/lab/accidents` uses real mounts. The planted bug is `late-mount-goes-unnoticed`.

## Cost

One `stat` for each sync of the directory and each check of a file's identity. An append makes neither. A file in a data directory can no longer be a symbolic link that leads out of it.
