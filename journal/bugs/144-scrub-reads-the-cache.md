# 144. A real node's scrubs read the page cache, so damage on the device goes unseen

Mended. 2027-01-06.

## How it showed

A tester of replication and storage found it. Three replicas of a shard ran on loop devices. One bit was flipped on each device in the manifest's first copy, and 75 s later one in the second.
Nothing was noticed, and the status said that any two sites could be lost. After a clean stop and a fresh mount, none of the three could read its promises, and the shard was stopped for good. That breaks P19 and P50 of [the promises](../promises.md).

## Cause

The fix of [bug 45](45-lost-log-goes-unnoticed.md) dropped a file's cached pages only if the file had a certain unexported method. A node wraps each file to time its syncs, and the wrapper hid that method.
The tests used plain files, which have it. So the scrubs of the manifest, the log and every small checkpoint file read only memory.

## Fix

`DropCache` is now a method of the interface `storage.File`, so a wrapper passes it on, and a file without it does not compile.

## Tests

`TestAScrubReadsTheDeviceThroughTheNodesDirectory` counts the blocks that a scrub reads, and fails without the fix.
The tester's script was run again. Each of the six flips was mended within the minute, and the restart was harmless.

## Cost

The scrubs now really read the device, at up to 5 MiB a second for the checkpoint and as much for the log. After a piece of the newest segment has been scrubbed, the next append must first read one page back.

## Attack

A second tester flipped bits on loop devices under running replicas: in each copy of the manifest at three sites, in the log at all five, and in a checkpoint file at four. The scrubs noticed every flip within about a minute, and the cluster was healthy after a restart with fresh mounts. Nothing was found.
