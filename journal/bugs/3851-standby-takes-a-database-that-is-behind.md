# 3851. A standby takes over a database that the writer has found to be behind

Mended. 2027-01-10. Found by a second reader of [the log in PostgreSQL](../log-in-postgresql.md), before any release had it.

## How it showed

After a failover to a server that lagged, the writer refused the database and exited. The standby, which was a little behind too, then served without two confirmed commits.

## Cause

What the writer had found stayed on its machine.

## Fix

A writer or a file that is longer than the log ends it, and nobody can claim it again. A standby begins its wait afresh on each new connection, so that the writer looks first. That costs up to two seconds if both the writer and the primary are lost.
A file of another history that is the shorter ends nothing, or a stray one could stop a bank weeks later.

## Tests

`TestNoStandbyTakesOverADatabaseThatAFileHasFoundToBeBehind`, `TestAWriterEndsALogThatHasGoneBackBeneathIt`.
