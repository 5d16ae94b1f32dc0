# 804. A repeat of TakeToken is not checked

Mended. 2027-01-09. Listed as X11. An outside test of reservations found it.

## How it showed

Under a used key it said "covered" for any length of time, even for a token with a false deadline.

## Cause

The repeat returned before the checks, and knew a token by its coin's name.

## Fix

A repeat must have the same token and a need that it covers, and its reservation must not be lost. Captures and reclaims compare the whole coin and the outputs.

## Tests

`TestARepeatOfTakeTokenIsCheckedLikeTheFirst`.

## Cost

One more question if the coin is absent.
