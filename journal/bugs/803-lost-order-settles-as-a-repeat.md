# 803. A lost order settles anew, and is called a repeat

Mended. 2027-01-09. Listed as X9. An outside test of restores found it.

## How it showed

After `recheck`, submitting a lost mint or redeem changed the supply, while the answer said that no new payment was made.

## Cause

`Submit` sent any rejected order again, and the order's later copies were valid.

## Fix

A lost order stays rejected. One that was rejected otherwise, and then settles, is no longer called a repeat.

## Tests

`TestALostOrderStaysRejected`.

## Cost

The holders must sign a new order. Another wallet can still settle a lost mint until the next mint, and is told that it is new.
