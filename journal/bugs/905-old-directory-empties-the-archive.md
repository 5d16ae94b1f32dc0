# 905. One start on an old directory empties the archive

Mended. 2027-01-09.

## How it showed

An outside test of disks started the coordinators once with their mounts missing, on the old directories below. They were rightly barred, but deleted every archived volume. With the right disks back, yesterday's payments had no outcomes.

## Cause

At a start, each of the archive's volumes got a stub in the data directory, so that a new disk need not fetch it. The first sweep then removed all that the old checkpoint did not list.

## Fix

A volume gets its stub only once a checkpoint of this directory lists it. Until then it can be read, and nothing removes it. The test is `TestAnOldDataDirectoryRemovesNothingFromTheArchive`.

We first meant to write the stub when the volume is opened. But a replica opens whatever a peer asks for, so a sound peer would have caused the same loss.

## Cost

A volume that the group prunes while this replica's data directory is lost stays in its archive.

## Attack

The first script holds. Two wiped replicas beside a cut and a damaged volume mended both.
