# 817. A reclaim that is too old to say hides the rest

Mended. 2027-01-09. An outside test of clients found it.

## How it showed

A reclaim lost to a capture, and stayed pending until its outcome was pruned. Each repeat said "try again".

## Cause

Only a rejected reclaim led to the search for the rest.

## Fix

One that is too old to say does too.

## Tests

`TestAReclaimThatIsTooOldToSayStillFindsTheRest`.

## Cost

None.
