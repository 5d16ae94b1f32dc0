# 407. Three slips pay a whole list twice

Mended. 2027-01-08.

## How it showed

By reading. A list that had been begun under a key was run again without it. Or its file of outcomes, which ends in `.csv` and has the same columns, was given as a list. Or it was edited, and the refusal advised a new key.

## Cause

A key and a list's contents were separate names. The apostrophes in a file of outcomes make its contents differ.

## Fix

A list's contents become an alias of its key, and no list can have an alias as its key. A file of outcomes is refused. The refusal says what a new key would do.

## Tests

`TestAListIsNotPaidAgainUnderItsAlias`, `TestAFileOfOutcomesIsNoList` and `TestABanksDayAgainstTheDemo`. The planted bug is `wallet-list-pays-again-under-its-alias`.

## Cost

A new key still pays a list again, as it must for next month's wages.
