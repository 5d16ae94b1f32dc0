# 818. A refused list calls lines unpaid that a later one has paid

Mended. 2027-01-09. The attack on the fix of [802](802-two-lists-pay-one-line.md) found it.

## How it showed

A list expired, and was paid under a new key. A repeat under the old key was refused, but rewrote the file of outcomes with every line unpaid.

## Cause

Its results showed only its own payments.

## Fix

Such a line has the later list's result and receipt, and says so.

## Tests

`TestAListShowsWhatALaterOneHasPaidOfIt`.

## Cost

None.
