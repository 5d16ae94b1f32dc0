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

A store of an earlier release that has idled for a month needs about 100 s for its first look at the default limit. Its calls must be repeated until then.

## Attack

A second tester's new and empty store of 1bac1a95 took 88 s over its first receipt. One with no line now looks from a day before that release last checked it. That was tried only by hand.
