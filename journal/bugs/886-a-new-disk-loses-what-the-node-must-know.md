# 886. A new disk loses what a node must know

Mended. 2027-01-09. Outside tests of the operator's tools and of disks found these by following "A disk" in the manual, which listed only the credential and the keys.

## How it showed

- In a restored cluster the replica stayed at `joining`, and then exited at every start, since its directory was of another cluster.
- In any cluster its anchor went back to memory, and the status was healthy. After a later power cut, three sites could not resume.

## Cause

Each took a missing file for a fact. With no `restore.json` and no map the node took itself to be of genesis, and wrote that into its new directory. With no `anchors.toml` it took the choice to be memory.

## Fix

A node of a later epoch that has neither file, and no data, waits for the map before it does anything else. One that has data does not wait, or the map's own replicas could not start after a change of authority.
A replica that starts with no data, map or choice of anchors records that. Until a choice is made, the status is degraded if its peers have durable anchors. The manual lists the files.

## Tests

`TestARestoredReplicaJoinsWithOnlyItsCredential`. Both testers' scripts hold.

## Cost

Such a node cannot start while no other can be reached.
