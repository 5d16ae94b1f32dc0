# 830. Ditto marks drop payees from a list

Mended. 2027-01-09. X6, found by an outside test of the wallet and the service.

## How it showed

A typed list had `"` in its last column. Three of its five payees were paid, with exit code 0.

## Cause

To a reader of CSV, two ditto marks enclose one cell, which has the next payee's line in it.

## Fix

A row is refused if two of its lines each have an address and a number, or if two lone quote marks join its lines or its cells. `mint --list` has the same reader.
Refusing every cell of several lines, or every one with an address in it, would have turned away sound notes from spreadsheets.

## Tests

`TestQuoteMarksHideNoPayee`, `TestSoundListsThatResembleSlipsAreRead`.

## Cost

A note of several lines is refused if one of them reads like a payee's.

## Attack

A second tester ran the first script again, and found no other case by reading.
