# 3850. A refill overwrites the only file that has some commits

Mended. 2027-01-10. Found by a second reader of [the log in PostgreSQL](../log-in-postgresql.md), before any release had it.

## How it showed

A database was put back, and another file went on with it for longer. A refill from that one then replaced the first file's rows, with no error.

## Cause

A file took a refilled log for its own if that had begun at a later number. Numbers say nothing of two histories.

## Fix

A file from before a refill is refused, and kept. Each standby then needs a new file. A refill also asks the old database, refuses if that has more, and ends its log.

## Tests

`TestARefillFromALongerHistoryOverwritesNoFileOfAnother`, `TestARefillNeitherDropsWhatTheOldDatabaseHasNorLeavesItInUse`, `TestADatabaseFromBeforeARefillHasGoneBackToo`.
