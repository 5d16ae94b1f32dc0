# 904. A power cut just after directories were moved loses them

Mended. 2027-01-09.

## How it showed

An outside test of disks copied each site's directories to a new disk with `cp -a`, one site at a time, as the manual says. The status was healthy after each. It then cut the power, and the checkpoints' files were empty at all five sites.

## Cause

A node synced only what it wrote itself. It voted on files that another program had left in the kernel's cache.

## Fix

Every node begins by syncing its data directory, its own directory, `cluster.toml` and `ca.pem`. A coordinator syncs its archive before it moves anything there.
Our first form did so only for replicas. Its test then lost a validator's credential in the same way.

The tests are `TestAPowerCutJustAfterDirectoriesWereMovedLosesNothing` and `TestACopiedTreeThatIsSyncedSurvivesAPowerCut`.

## Cost

One sync for each file at a start, 32 at a time. After a copy, the start waits until the disk has all of it.

## Attack

The first script holds, and so did moving five sites' directories and archives with no sync at all. By reading, an archive that is replaced by a copy while its node runs is not synced.
