# 819. A list that cannot finish holds up every later one

Mended. 2027-01-09. The attack on the fix of [802](802-two-lists-pay-one-line.md) found it.

## How it showed

A restore lost part of a list, and the rest was paid singly. Every later month's list was refused.

## Cause

The wallet cannot know that the rest is no longer owed, and the payer had no way to say so.

## Fix

`--give-up` ends a list. Ending it at the first refused repeat was the other option, but the whole list could then be paid again by a slip.

## Tests

`TestAListThatIsGivenUpPaysNoMoreAndHoldsUpNoOther`.

## Cost

One more flag.
