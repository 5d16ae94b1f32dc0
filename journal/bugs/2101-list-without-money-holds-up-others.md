# 2101. A list that is repeated without the money holds up every other

Mended. 2027-01-09. An attack on the fix of [1821](1821-second-list-is-refused.md) found it.

## How it showed

A list had begun but made no payment, and the money had gone. While its program repeated it, a list to other payees had no answer in 30 s.

## Cause

A new list waited for any that had no payment, for as long as that had calls.

## Fix

It stops waiting for such a list after 5 s, once a call of that list has ended meanwhile.

## Tests

`TestAListThatIsRepeatedWithoutTheMoneyHoldsUpNoOther`. The case was also rerun on real processes.

## Cost

As before 1821, the later list can then end the earlier one, if it has most of its lines.

## Attack

On real processes it found that the rule of 5 s let a list be overtaken in an outage, and did not help a shorter call. [2240](2240-list-loses-its-place-by-the-clock.md) has replaced that rule.
