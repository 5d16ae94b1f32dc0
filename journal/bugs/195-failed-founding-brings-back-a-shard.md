# 195. A founding of the map that failed brings back a shard that was drained

Mended. 2027-01-06.

## How it showed

A tester who attacked the fix for [bug 186](186-failed-founding-takes-effect-later.md) found it, on real processes. `refound-map` failed at site e during a drain, and the old map finished the drain.
When e returned, every node took its map, which still had the shard. The job then stayed at "draining" for good. Payments and audits went on, and no answer was wrong.

## Cause

A node saw that a version had removed a group only if `NextShard` had risen. It does not rise for a shard of the genesis, and removed validators were not looked at.

## Fix

A node also refuses a later epoch that has a node which its own copy lacks, if that group's number is one that will never be given out again (`wasRemoved`). No version that follows from its own can have such a node.

## Tests

`TestAFailedFoundingBringsBackNoGroupThatWasRemoved` fails without the fix, for a shard and for validators. With the tester's steps the other sites now keep their map, and one more run of the command leaves the cluster healthy, with a balanced audit.

## Cost

As for bug 186. In that run the removed shard's replica at e kept the failed founding's map, and so did not stop by itself. It owns no coins. No format changes.

## Attack

The tester who found it ran the same steps on the fix. The other sites kept their map, one more run of the command made the cluster healthy, and the audit balanced. The removal of validators during a failed founding was not tried on real processes.
