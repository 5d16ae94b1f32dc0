# 1005. The file of outcomes has an earlier list's receipts

Mended. 2027-01-09. An outside test of the clients found it.

## How it showed

January was paid with no key, and February with one. A run with no key wrote January's receipts over February's. A power cut just after a run also left the earlier file.

## Cause

The check for a forgotten key looked only at unfinished lists. The file's directory was not synced, and nor was that of a file of claims.

## Fix

A paid list with no key is refused once a later list has the same lines. Both files are written by `replaceFile`, which syncs the directory.

## Tests

`TestLastMonthsReceiptsDoNotPassForAFinishedLists`. Only the outside test's script, on a loop device, shows the power cut.

## Cost

One more sync, for which the directory must be readable.

## Attack

Nobody has attacked the fix yet.
