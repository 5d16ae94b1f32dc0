# 146. A node dies at its next line of log, once nobody reads its standard error

Mended. 2027-01-06.

## How it showed

The outside check found it, with its new plan `collector`. Writes to standard error failed with EPIPE at all five sites, as when a collector of logs ends. Thirteen nodes died within 3 s, and payments stopped.
Nodes log mostly in elections, so the followers would die together just when a leader fails. That breaks P47 of [the promises](../promises.md).

## Cause

Go ends a program with SIGPIPE if a write to standard output or standard error meets a closed pipe.

## Fix

`kestrel node` ignores that signal.

## Tests

`TestANodeOutlivesTheReaderOfItsLog` fails without the fix.

## Cost

A node whose log has no reader goes on without a log.

## Attack

A second tester started all twenty nodes with a closed pipe as their standard output and standard error, logging at the debug level, and killed the site that led the shard twice. The other twelve nodes lived through both elections, a mint was confirmed after each, and all twelve ended with code 0 when told to stop. Nothing was found.
