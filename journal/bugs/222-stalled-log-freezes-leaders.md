# 222. A log collector that stalls freezes each new leader

Mended. 2027-01-08.

## How it showed

With every node's standard error a full pipe, the loss of one site stopped payments. Each successor hung at its first line of log.

## Cause

Nodes wrote their logs from the main loop. [Bug 146](146-node-dies-with-its-logs-reader.md) dealt only with a reader that had gone.

## Fix

Lines go through a queue of 1 MiB, which drops the oldest and counts them in `kestrel_dropped_log_lines_total`. A line that finds the queue empty is awaited for up to 2 ms, so it is usually out before a panic.
A node that ends waits for its last lines as long as the reader takes one each second.

## Tests

`TestANodeDoesNotWaitForTheReaderOfItsLog`, `TestAFailedNodesLastWordsReachTheReaderOfItsLog`, the tests of `logqueue`, and the scene `stalled-log`, which fails at bccdaaf2.

## Cost

Go itself writes a panic's text. So a node that panics while its pipe is full hangs, like a paused one, until the reader reads or goes.

## Attack

No second tester has attacked the fix.
