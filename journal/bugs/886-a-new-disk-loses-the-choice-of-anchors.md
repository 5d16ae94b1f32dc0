# 886. A new disk loses the choice of anchors

Mended. 2027-01-09.

## How it showed

An outside test of disks followed "A disk" in the manual, which listed only the credential and the keys. The site's anchors went back to memory, and the status was healthy. After a later power cut, three sites could not resume.

## Cause

With no `anchors.toml`, a replica took the choice to be memory.

## Fix

A replica that starts with no data, map or choice records that. Until a choice is made, the status is degraded if its peers have durable anchors. The manual lists the files.
It cannot choose for itself, since a durable anchor is the operator's word about a device. Nor is every replica without a choice reported, or a cluster of bccdaaf2 would be degraded while its sites chose in turn.

## Tests

`TestARestoredReplicaJoinsWithOnlyItsCredential`. The tester's script holds.

## Cost

None.
