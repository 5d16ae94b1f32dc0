# 1760. An old copy calls a list's paid lines unpaid

Mended. 2027-01-09. An outside test of the clients found it.

## How it showed

After a machine was put back, `pay-list --give-up` called 1,500 paid lines unpaid, and replaced the file that had their receipts.

## Cause

It looked for marks only if the list's key was new. Giving up left no mark.

## Fix

It looks unless the list is known to be paid, and marks the giving up.

## Tests

`TestAnOldCopyCallsNoLineOfABegunListUnpaid`, `TestACopyFromBeforeAListWasGivenUpPaysNoMoreOfIt`.

## Cost

Giving up an unfinished list, or its dry run, needs the cluster.
