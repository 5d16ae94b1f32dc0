# 1428. A copy from before the upgrade looks back only a day for marks

Mended. 2027-01-09. An outside test of the clients found it.

## How it showed

It sold and paid twice, when it was put back over a day after the last mark.

## Cause

It has no row that says where to begin.

## Fix

It begins a day before its last line.

## Tests

`TestACopyFromBeforeTheUpgradeLooksBackToItsLastLine`.

## Cost

A store of an earlier release that has idled for a month, or has no line, needs about 100 s for its first look at the default limit. Its calls must be repeated until then.

## Attack

Nobody has attacked the fix yet.
