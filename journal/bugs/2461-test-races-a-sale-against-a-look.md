# 2461. A test takes one of two true answers for granted

Mended. 2027-01-10. A stress run of the new tests found it. The fault was the test's.

## How it showed

`TestALookGoesBesideAMarkThatIsFailing` failed in 4 of 237 runs under `-race`: its stuck sale ended with `ErrDoubtful`, and not with "hand nothing over yet".

## Cause

The sale runs out of time and gives up the turn. The look that has waited for it finds the later copy in the same instant of the fake clock. If that comes before the sale's last check, the sale is doubtful at once, as its repeat would be.
Both answers are true, and neither hands anything over.

## Fix

The test lets an overtaken sale give either. It now also repeats a sale that says to try again, so that every overtaken sale must end as doubtful, and every other must succeed. Its times and faults are the same.

A second reader found it as strict: no sale may succeed while its mark is stuck, and the new repeat checks more. It passed 300 runs under `-race`.
