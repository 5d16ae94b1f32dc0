# 160. A shard that has had light traffic for hours restarts slowly

Mended. 2027-01-06.

## How it showed

A tester of replication and storage found it. After 34 minutes at one payment a second, a shard's restart took 2 s of processor time, or 8 s with `--part-bits 16`. That grows until the first checkpoint, about nine hours on,
when it would be 30 s or two minutes, and break P7 of [the promises](../promises.md). Only the slope was measured.

## Cause

A leader logs a comparison of digests each second while there are entries. A replica that replayed its log took a digest for every one of them, though peers remember only the last eight.

## Fix

A comparison that is more than 4,096 entries behind the commit index is passed over.

## Tests

`TestARestartTakesNoDigestsThatNobodyRemembers` fails without the fix. The tester's run of 34 minutes was not repeated.

## Cost

None that we know of. A replica that is so far behind is no witness, and compares its digest once it has caught up.

## Attack

A second tester read the change, and found no harm in it. After 14 minutes of light load with `--part-bits 16` and about 21,000 entries, the cluster was killed five times, settled again within 3 to 9 s, and passed an audit. That run did not show the gain: a shard used 0.8 to 2.8 s of processor time with the fix and 0.9 to 3.0 s without. A replica that had missed the whole run used 6 s to catch up, perhaps because its commit index grows only as it fetches, so that it still takes the old digests.
