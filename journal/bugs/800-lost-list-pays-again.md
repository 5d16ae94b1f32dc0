# 800. A list that a restore lost pays again under its old key

Mended. 2027-01-09. Listed as X3. An outside test of restores found it.

## How it showed

The list was paid under a new key, as the manual says. A repeat under the old key paid every line once more.

## Cause

A list pays its rejected batches afresh, and took a lost batch for any other rejection.

## Fix

`saved.lost` has one meaning: nothing is made again under that key. A list with a lost batch pays no more. If other batches stand, a new list that repeats their lines is refused.

## Tests

`TestALostListPaysNoMoreUnderItsKey`, `TestOnlyTheLostLinesOfAListArePaidUnderANewKey`.

## Cost

The payer must make a list of the lost lines.
