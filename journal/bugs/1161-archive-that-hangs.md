# 1161. An archive that hangs goes unreported, or holds up a start

Mended in part. 2027-01-09.

## How it showed

These were two leads from an outside test of archives. Neither was shown on a real hung mount.

## Cause

The watch only read, so a move whose write hung was never reported while reads answered. And a start synced everything below the node's directory, which may include the archive's mount point.

## Fix

A move that has made no progress for a minute is reported as the archive's trouble. The start keeps out of every directory on the way to the archive, which the mover syncs by itself.
The tests are `TestAMoveThatHangsIsReportedThoughReadsAnswer`, which failed before, and `TestSyncingANodesFilesKeepsOutOfAnArchiveBelowThem`.

## Cost

Syncing a freshly copied archive for over a minute is reported too, until it ends.

## What is left

An archive that is named through a link, and mounted below the node's directory under another name, is still entered at the start.

## Attack

A second tester read the change and saw no flaw, but ran nothing.
