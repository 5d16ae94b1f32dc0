# 100. A backup that is copied over a running replica goes unnoticed, and the status still counts that site as spare

Open. 2027-01-05

## How it showed

The outside check ran `go run ./independent --plan slips --rate 150 --duration 2m` at `0126945`, with seed 930011. It copied a backup,
three seconds old, over the data directories of two sites with `cp -a`, and left their nodes running. For the next 12 s none of the twelve
replicas stopped, and `kestrel status` said that two sites could be lost. The check then killed two other sites, and restarted the first two.
Their replicas logged that their logs were damaged, and no payment settled until the other two sites came back, 40 s later. The longest wait was 51 s.
No answer was wrong, and nothing was lost. This breaks P50 of [the promises](../promises.md).

When the files were removed under the running nodes, or the whole directory was replaced, all twelve stopped, and the same test passed.

## Cause

This is inferred from the logs and the documents. `cp` cuts the open log file back to its old length, and keeps its inode. The replica goes on
writing at its own offset, which leaves a hole. It notices a file that has gone within three seconds, but reads its log only once a minute.

## Fix

None yet.

## What a user would see, and what to do

For up to a minute after such a copy, the status may count a site that would not survive a restart. Never restore a data directory, and above all not
under a running node. If it has happened, stop that node, empty its directory, and start it again.

## Tests

The plan `slips` of `independent/` shows it.

## Cost

None.

## Attack

Not yet made.
