# 835. `kestrel payment` calls a mistyped ref rejected

Mended. 2027-01-09. K26, left open by bug 581.

## How it showed

A confirmed payment's ref with one digit changed gave `rejected (expired)`. JSON had no caution.

## Cause

The cluster calls any old ref of which it has no record expired, and a ref has no checksum.

## Fix

Without an id the outcome is "none is recorded under this ref". The exit code stays 0, which the manual promises when two sites give one final answer.

## Tests

`TestAMistypedRefIsNotCalledRejected`.

## Cost

A script that looks for "rejected (expired)" must give the id too.

## Attack

A second tester tried a true ref and a false one, and found nothing.
