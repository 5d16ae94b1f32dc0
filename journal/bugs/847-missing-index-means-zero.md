# 847. `Coins` answers about another coin if a question leaves out `index` or `keyVersion`

Open. 2027-01-09. K5, left open by bug 208.

## How it showed

An unspent coin is called absent.

## Cause

Protobuf cannot tell a missing number from 0.

## Fix

None. The released manual says that a missing field means 0, and generated clients leave zeros out, in JSON too. So demanding the fields would refuse sound calls.
Trying every index would call a spent coin unspent, if its payment made another of the same value. The two questions are the same bytes, so only a new call could tell them apart.

## Tests

`TestAQuestionThatLacksItsIndexIsNotAnsweredAbsent` shows it, and fails.

## Cost

None.
