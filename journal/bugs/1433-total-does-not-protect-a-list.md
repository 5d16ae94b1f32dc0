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

A second reader's report: "Reran the finder's script, which holds."

## A later fix

A total is also read with the next cell under any heading of text, such as `note` or `Employee ID` (`TestASplitTotalShowsUnderAnyColumnOfText`).
Under other headings, a split total passes only if the parts before the commas add up. Then the parts after them do too, so the file is a sound list with two totals, which 1bac1a95 pays.

## The cure

2027-01-10. Such lines are now [refused by themselves](831-comma-splits-an-amount.md#the-cure), and the same rule applies to the total's row under any heading. The list of headings of text is deleted.

## Attack on the cure

The test fails on the old code. A second reader saw no flaw.
