# 5201. A sound store that sleeps between its two marks doubts its sale

Mended. 2027-01-10. Found by [a second reading](../turns-second-reading.md).

## How it showed

Below level 3, or before its first turn, a store's machine slept for two hours after the first mark of a round. The sale gave `ErrDoubtful` for good, though there was no other copy.

## Cause

The look between the two marks took any change of the next mark's place for another copy's mark. A look also moves that place past an idle hour.

## Fix

If the place has moved and no other copy has been found, the round leaves two marks afresh.

## Tests

`TestAStoreThatSleepsBetweenItsTwoMarksDoubtsNoSale`.
