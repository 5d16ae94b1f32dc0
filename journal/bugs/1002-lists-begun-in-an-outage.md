# 1002. Two lists that began in an outage both pay their shared lines

Mended. 2027-01-09. An outside test of the clients found it.

## How it showed

A list and its corrected copy both waited for a coin. Run again, the older first, each paid every line.

## Cause

A list that had begun was compared only with later ones.

## Fix

A list's row names those that were unfinished when it began, and each repeat compares it with them too.

## Tests

`TestOfTwoListsThatBeganInAnOutageOnlyOnePaysTheirSharedLines`.

## Cost

One more field in that row. A list that an earlier release began lacks it.

## Attack

Nobody has attacked the fix yet.
