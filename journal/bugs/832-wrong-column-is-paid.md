# 832. Another column is taken for the amount

Mended. 2027-01-09. A lead from an outside test of the wallet and the service. A test of the clients then showed it.

## How it showed

Beside `Amount (EUR)`, a column headed `Value` or `Sum 2026` was paid, with exit code 0.

## Cause

`Amount (EUR)` matched no heading, and the others did.

## Fix

Unless a column is headed just "amount", a list in which another could be meant is refused.

## Tests

`TestAnotherColumnIsNotTakenForTheAmount`.

## Cost

Such a list needs a heading changed.

## Attack

A second reader found that `Value (EUR)` and `Sum (EUR)` were not taken for rivals. Any heading with such a word now is, unless it is a date's.
