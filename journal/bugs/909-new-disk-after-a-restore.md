# 909. After a restore, a replica on a new disk never joins

Mended. 2027-01-09. No answer was wrong.

## How it showed

An outside test of the operator's tools gave a restored replica a new disk, with only the files that the manual lists. It stayed `joining`, and then exited at every start.

## Cause

With neither `restore.json` nor a map, the node took its cluster for the one of genesis, and wrote that into its new data directory.

## Fix

A node that has neither file, and no data, and whose generation is late enough to be a restored one, first fetches the map, and writes `restore.json` from it. `TestTheBackupOfTheSecondReleaseIsRestored` ends with this case.
Our first fix made a node with data wait too. Five replicas of a map that had been founded again could then never have started, had all copies been lost.

## Cost

Such a node waits until somebody gives it the map, and logs which file to copy.

## Attack

The first script holds, and so did two whole sites on new disks. A replica that had kept its data and lost only those two files still exited at every start. It now asks for the map once, which that test also covers.
