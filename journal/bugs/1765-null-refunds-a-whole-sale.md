# 1765. An amount of null refunds a whole sale

Mended. 2027-01-09. An outside test of the clients found it.

## How it showed

JavaScript wrote an amount that it could not parse as `null`, and `Refund` paid back all.

## Cause

Protobuf's JSON takes `null` for a field that is left out.

## Fix

It is refused for an amount whose absence has a meaning.

## Tests

`TestAnAmountOfNullDoesNotRefundAWholeSale`.

## Cost

A caller that sent `null` for a whole refund must leave the field out, as documented.
