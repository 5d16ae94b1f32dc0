# 1762. Two releases that share a store pay a list twice

Mended. 2027-01-09. An outside test of the clients found it.

## How it showed

A list that 1bac1a95 began after the upgrade was paid again under a new key. That release would also go on with a list that had been given up.

## Cause

The row of unfinished lists was filled from the older rows only once. The earlier release does not know the field that gives a list up.

## Fix

Every list with no number is taken into that row when it is first seen. A list that is given up has terms that the earlier release takes for another list's.

## Tests

`TestAListThatAnEarlierReleaseBeginsAfterTheUpgradeCountsAsUnfinished`, `TestAnEarlierReleasePaysNoMoreOfAListThatIsGivenUp`.

## Cost

A new list reads a row for each of its owner's earlier lists. The earlier release still leaves no marks, and sends payments that are held. Shutting it out would end the way back from an upgrade.
