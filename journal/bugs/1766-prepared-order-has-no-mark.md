# 1766. An old copy prepares a second order under one key

Mended. 2027-01-09. An outside test of the clients found it.

## How it showed

Two redeems of one key both settled.

## Cause

Binding a key to an order left no mark.

## Fix

It leaves one.

## Tests

`TestAnOldCopyPreparesNoSecondOrderUnderAKey`.

## Cost

One mark for each such order.
