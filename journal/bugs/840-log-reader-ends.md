# 840. The backup and the service die with the reader of their log

Mended. 2027-01-09. X25, found by an outside test of what Kestrel relies on.

## How it showed

`backup run` and `wallet serve` died of SIGPIPE. A reader that stalled held up the service, the console and the demo.

## Cause

Bug 146 was mended in the node's command alone.

## Fix

One function sets up the output of every command that stays up. The backup's unit also restarts after SIGPIPE and SIGHUP, which systemd takes for a clean end.

## Tests

`TestNoCommandThatStaysUpDependsOnTheReaderOfItsLog`. The unit was not run under systemd.

## Cost

A stalled reader loses the oldest lines.

## Attack

A second tester ran the first script again, and it held.
