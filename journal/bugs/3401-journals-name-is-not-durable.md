# 3401. The client's journal overlooks a failed sync of its directory

Mended. 2027-01-10. A review of 1952eb96 found it by reading.

## Cause

The error was dropped because Windows cannot sync a directory. After a real failure, a power cut could remove a file whose confirmations had been reported.

## Fix

The journal calls `durable.SyncDir`, which knows of Windows, and writes nothing to a file whose name is not durable. We read every other sync and rename outside the lab, and found none that drops its error.

## Test

`TestNoLineCountsAsKeptUntilItsFilesNameIsDurable`.

## Attack

A second reader put the dropped error back, and the test failed. No flaw was seen.
