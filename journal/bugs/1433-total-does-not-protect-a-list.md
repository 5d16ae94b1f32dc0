# 1433. A list's total does not show its split amounts

Mended. 2027-01-09. An outside test of the clients found it.

## How it showed

`1,250` and `2,500` over `Total,3,750` paid 3. `12,50` paid 12 beside a column of words.

## Cause

Only one cell of the total's row was read. A column of words counted only against a well-formed amount.

## Fix

A total is read with a next cell that no column explains, or from wherever a short row has it. A short number after an amount is refused in any column that has words.

## Tests

`TestATotalOrAColumnOfWordsShowsASplitAmount`.

## Cost

Such a reference needs quotes. A split total still passes if the next column has another heading, since that may be added up too.

## Attack

Nobody has attacked the fix yet.
