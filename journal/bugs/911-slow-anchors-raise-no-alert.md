# 911. A slow device for anchors is in no metric

Mended. 2027-01-09.

## How it showed

An outside test of the alerts made each sync of one replica's durable anchor take 200 ms. Its mean fsync read 0.7 ms, so `KestrelSlowDisk` could not fire.

## Cause

Only the data directory's files were timed.

## Fix

An anchor's sync counts in the time of the log's, which it follows. Counting it as a sync of its own would have halved the mean of a slow data disk.
The test is `TestADurableAnchorsSyncCountsInTheDisksTime`. It costs two readings of the clock for each write to a log.

Our first form wrapped the anchor's file. The log then no longer knew it for an anchor, and would not have put a removed one back.

## Attack

The first script holds, with a mean of 0.22 s.
