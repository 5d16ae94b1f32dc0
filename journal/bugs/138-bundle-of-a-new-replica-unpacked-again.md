# 138. Unpacking a new replica's bundle again stops the replica at its next start

Mended. 2027-01-06.

## How it showed

A tester of the operator's tools found it, with real processes. A shard is added and takes coins. Its bundles are unpacked a second time, which the documents call harmless. After a power cut, all five of its replicas exit with
"the directory has been used before: give a new replica an empty one". An operator who obeyed at three sites would destroy the shard's coins.

After the first fix, the tester moved three sites, unpacked their bundles again, and cut the power. Those three returned with their disks, and no group had a majority until a fourth did.
The newest copy of the map that was left at them showed the third move as unfinished.

## Cause

The bundle's copy of the map replaced the node's own. That copy is from before the replica was founded, and the replica took it for current.

## Fix

A job's bundle now has its copy in `bundle-map.json`, so it holds no file that the node changes. A node reads that file only while it has no `map.json`, and removes it when it saves one.
The bundles of `kestrel init` and `refound-map` are as they were. They hold founding files, and must be unpacked only once.

The first fix treated only the effect. We kept it, since a copy of the map can also come back from a backup.
A replica whose directory has been used, and whose copy of the map says that it has yet to be founded, now waits for a later copy. Any node can give it one.
It refuses to start only if the map's leader and a majority of its replicas say that the copy is current, and the error then says to keep the directory.

Dropping the check would be simpler, but a directory that is left from a job that was called off could then vote in the next job's group, which has the same number.

## Tests

`TestAReplicaWhoseBundleIsUnpackedAgainStarts` fails without the fix. With the fix, no replica exits in the tester's case, and the audit balances.
`TestUnpackingAJobsBundleAgainLeavesTheNodesCopyOfTheMap` fails with the first fix alone. With the second, the three moved sites settle by themselves.

## Cost

Such a replica starts only once it has reached the admin port of a node with a later copy. An earlier release does not find the copy in a new bundle.

## Attack

A second tester unpacked the bundles of an added shard, an added coordinator and three moved sites again, under load, and cut the power: no replica exited, and no answer was wrong. But the bundles of moves still do harm. When only the three moved sites returned, the newest copy of the map that they had left showed the last move unfinished, and no group had a majority until a fourth site came back. That happened in both runs of the case, and not when the second unpacking was left out.
That is what the second fix mends.

A third tester read the second fix, and ran its case once on real processes: three sites were moved, their bundles were unpacked again, and the power was cut. Those three returned alone, and a mint was confirmed within ten seconds. The tester found nothing.
