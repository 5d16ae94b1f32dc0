# 861. A backup writes to the host's own disk when its store is not mounted

Mended. 2027-01-10. It was in 1bac1a95. Its id is X8, with K21.

## How it showed

An outside test of faults unmounted the store under a running backup. It wrote 128 files to the bare mount point, started there again, and was called healthy.
A review had read that a first start does the same, and so does one while no replica of the map answers.

## Cause

Any directory at the path was taken for the store, and a start that was refused had made one. Silence from the map was taken for its word that there had been no store.

## Fix

A store has an object `identity`. Each call opens the directory once, checks that through the handle, and works through the same handle. S3 is checked before each write. Pruning and restores keep to it too.
Records say that the store has one, so only a store of 1bac1a95 is carried on without, and is then given its own. The directory is made by the first write.

A store is begun only on three replicas' word, and the map knows a place by one name, however it is written. A first start is refused below a mount point of `/etc/fstab` that is not mounted.
Not every mount is listed there, so a store is begun in a directory only with `--mount-point`. That must be mounted, and hold the store, just before the identity is written. A store that exists needs no flag.

| other option | why not |
|---|---|
| Hold the directory open for the backup's life. | It could not be unmounted, and a handle that has gone stale never recovers. |
| Demand the flag only on the root file system. | A bare `/srv/backup` on a mounted `/srv` would pass. |
| Begin a store only by a command of its own. | It breaks the released instructions, and can be run before the mount just as well. |

The tests are `TestNothingIsWrittenOrMissedWhereTheStoreIsNot`, `TestABackupWritesNothingWhileItsStoreIsAwayAndThenCarriesOn`, `TestOnlyAStoreOfAnEarlierReleaseIsCarriedOnWithoutItsIdentity`,
`TestNoStoreIsBegunUntilTheMapSaysThatThereWasNone`, `TestAStoreIsBegunOnlyBelowAMountPointThatTheOperatorHasNamed` and `TestNoStoreIsBegunWhereAFileSystemShouldBeMounted`. The outside test holds.

## Cost

Each write takes one more small read. No store can be begun while three replicas of the map are away. Symbolic links may not lead out of a store, and a listing now looks at each file.
The released manual's first start is refused, with a message that names the flag. A bare mount point that is bound into a container is a mount there, and passes.

## The attack on the fix

An outside test got past it twice. A symbolic link hid the mount point from the check of `/etc/fstab`, which now follows links (`TestALinkDoesNotHideABareMountPoint`).
The other way was a new founding of the map: see [871](871-rotation-forgets-a-dead-backup.md).

A second reader read the check of `--mount-point`. Our own unit binds nothing at a store's path, so it does not make a bare mount point look mounted.
A container still can. Its table of mounts shows only that a directory of the host was bound, as it does for a sound store in a directory of a mounted disk, so we found no rule that tells them apart.
