# 815. A list is paid in part without the money, or with a bad line

Mended. 2027-01-09. An outside test of clients found it.

## How it showed

Two lists at once, with money for one, each paid two thirds. A list with the new issuer's address paid its other batches.

## Cause

Each list checked the same balance. That address was checked only batch by batch.

## Fix

An owner's lists take turns, and a new list checks every address first.

## Tests

`TestOfTwoListsAtOnceWithMoneyForOneOnlyOnePays`, `TestAListWithTheNewIssuersAddressPaysNothing`.

## Cost

A list waits for the one before. Single payments can still take a running list's money, and it then goes on once there is more.
