# 1502. Nodes that share a cgroup each count its whole limit

Mended in part. 2027-01-09. It is K132, which a review of the documents listed.

## Cause

A shard's replica read its cgroup's limit once, and took all of it for its own. All five replicas could then be killed at the same size.

## Fix

Twice a second a replica takes from each of its cgroups' limits the anonymous and shared memory of the other processes there. Its set may have the usual share of the least that is left.
Dividing the limit by the number of nodes would have refused coins early beside small neighbours.
`TestShardsThatShareACgroupAreFullBeforeItIs` fails without the fix. It uses stand-ins for the kernel's files, of both versions. No shard has been filled under a real cgroup.

## Cost

A few small reads twice a second. Neighbours that use up the memory at three sites make the shard refuse new coins for as long as they do.

## What is left

Replicas in one cgroup share one reserve for their heaps. A neighbour that grows after the shard is full, or was stopped while the shard grew, can still exhaust the cgroup.

## Attack

A second reader's report: "Ran real processes over stand-ins for the cgroup's files. New coins were refused while neighbours filled the cgroup, and taken again once they shrank, even though two replicas had died while it was full."
