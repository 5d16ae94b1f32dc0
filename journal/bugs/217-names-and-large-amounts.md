# 217. One name gives two owners, and JavaScript rounds large amounts

Mended. 2027-01-08.

## How it showed

José with a composed accent and with a decomposed one were two owners, with different keys. JavaScript read a balance of 2^53+1 from `--json` as 2^53.

## Cause

A key follows from the bytes of its owner's name. Amounts were always JSON numbers.

## Fix

A new name is trimmed and put in form NFC. An old one keeps its bytes, and is found by them or by its normal form. After a restore without the mirror, nothing says whether a name is old, so `wallet add --exact` keeps its bytes.
`money.JSONAmount` writes an amount over 2^53 as a string, for the wallet's commands and the audit. The status always wrote its totals as strings, and still does.

## Tests

`TestOneNameGivesOneOwner`, `TestOwnersWhoseNamesWereNotNormalisedStayReachable`, `TestOnlyAmountsThatJavaScriptWouldRoundAreStrings` and `TestTheWalletsCommandsForgiveTheirUsersSlips`.

## Cost

Opening a store reads its owners' names once more. A reader of such large amounts must take a number or a string.

## Attack

Nobody but its author has tried the fix yet.
