# 1004. A program's edited copy of an unfinished list pays again

Mended in part. 2027-01-09. It was left by the fix of [802](802-two-lists-pay-one-line.md).

## How it showed

`PayList` was given an unfinished list with one line changed, under a new key. It paid every line again.

## Cause

Without `knownAs`, only identical lists were compared, since a bank's lists may share a line by chance.

## Fix

Two lists are compared if over half of the shorter one's lines are in the other. A copy that shares fewer is taken for another list.
So is a copy of a finished list, which is the same input as next month's.

## Tests

`TestAProgramsEditedCopyOfAnUnfinishedListIsRefused`.

## Cost

A program cannot have two lists unfinished that are mostly the same, such as two that share a list's only line. The second [waits for the first](1821-second-list-is-refused.md).

## Attack

On real processes, a program's copy with one line of ten corrected was refused. The wait that 1821 added let it through, until [2100](2100-wait-ends-with-its-call.md) was mended.

## A second fix

Lists are also compared if they have most of their addresses in common, as when the amounts were corrected (`TestAnUnfinishedListIsKnownThoughMostOfItsAmountsAreCorrected`).
What is left has no fix. `TestAListThatIsEditedBeyondRecognitionPaysNoLineAgain`, which fails, makes the same calls as a program that pays another list with one line in common, and a new key is documented to pay that.
