# 412. A reference can put a formula in a statement, after a semicolon

Mended. 2027-01-08.

## How it showed

By reading. A payee chooses its request's reference, such as `tea;=1+1;`. A spreadsheet that splits lines at semicolons would make a cell of the formula.

## Cause

Only the start of a cell was looked at.

## Fix

An apostrophe also follows such a semicolon.

## Tests

`TestNoFormulaFollowsASemicolon`. No spreadsheet was run.

## Cost

That text differs by the apostrophe in CSV.
