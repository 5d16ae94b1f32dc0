# 164. An old file of the log that is cut exactly between two records counts as lost promises

Mended. 2027-01-06.

## How it showed

A tester who attacked the fix of [bug 148](148-every-log-lacks-another-entry.md) found it. At three stopped sites, a shard's oldest log file lost its last five records. The shard stayed stopped, beside two whole peers.
With one more byte cut off it was mended. That breaks P19 of [the promises](../promises.md).

## Cause

Such a file has no bad record. The gap showed only when the next file's first record was taken in, and an error there failed the whole log.

## Fix

The check that two files join now finds that gap too, so the log begins after it, as after any other damage.

## Tests

`TestAnOldSegmentThatIsCutAnywhereCostsOnlyEntries` cuts a file at every length, and fails without the fix. The tester's script was run again, and the cluster became healthy.

## Cost

None.

## Attack

A second tester read the fix, and ran three more cases on real processes, once each, with the damage at three sites. Every closed file of the log was cut between records, at a different place at each site; the oldest was cut down to its first record; and the newest closed file was deleted. Each time the cluster became healthy and the audit's totals were unchanged, also when only the three damaged replicas of the shard were started again.
