# 1043. `kestrel anchors` and `kestrel archive` report success and record nothing

Mended. 2027-01-09. Found by an outside test of the operator's tools.

## How it showed

A site that had once moved got a new disk. Both commands exited with 0, and wrote none of their four files. The replicas started with their anchors in memory.

## Cause

With no copy of the map, the host had only its cluster file, from before the move. A generation that this did not list was taken to be gone, and was still counted in the message.

## Fix

A generation that is newer than the host's map gets the choice, and its host is read from its credential. The message counts only those that were changed, and the command fails if there are none.

## Tests

`TestAMovedReplicaOnANewDiskTakesItsAnchorsAndArchive`. The tester's script now holds.

## Cost

None.

## Attack

A second tester read the change and ran the script, and found nothing.
