# 869. The plan doubts the end of a drained shard's log

Mended. 2027-01-09. It was in 1bac1a95.

## How it showed

An outside test of restores saw "IT MAY LACK ITS END" for a shard that was removed while the backup ran. So a restore that lost nothing still had a span of payments that may be lost.

## Cause

Only retired replicas could show that a log was complete, and a removed shard has none.

## Fix

It is complete if the index says that it ended, with no gap. The test is `TestThePlanCallsARemovedShardsLogCompleteOnlyIfTheBackupHadItAll`.

## Cost

None.

## The attack on the fix

An outside test drained a shard under the backup. Its log was called complete, and the restore lost nothing.
