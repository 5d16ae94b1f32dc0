# 1008. One owner's stuck payment holds up every other's

Mended. 2027-01-09. An outside test of the clients found it.

## How it showed

Beside a mint that could not end, another owner's expired payment stayed pending for 10 s.

## Cause

Each round of `Maintain` waited for its slowest owner, for up to 30 s.

## Fix

There are no rounds. Each owner is worked on by itself, up to 1,024 at once.

## Tests

`TestOneOwnersStuckPaymentHoldsUpNoOthers`.

## Cost

None.

## Attack

Nobody has attacked the fix yet.
