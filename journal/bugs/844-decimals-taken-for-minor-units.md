# 844. The service takes "25.00" for 25 minor units

Mended. 2027-01-09. A lead from an outside test of what Kestrel relies on.

## How it showed

`Pay` and `PayList` paid 25 for "25.00", and 1 for "1.000".

## Cause

Protobuf's JSON allows a whole number to have a point.

## Fix

An amount with a point is refused, with its field and its place in a list.

## Tests

`TestAnAmountWithAPointIsRefused`.

## Cost

A caller that writes minor units as floats, such as `2500.0`, must write integers. A call that has a point before a digit is read twice.

## Attack

A second tester tried nine spellings in three calls. Each with a point was refused. `2500e-2` is taken for 25.
