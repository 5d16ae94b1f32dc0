# 1007. A list is said to have no payment

Mended. 2027-01-09. An outside test of the clients found it.

## How it showed

`GetPayment` and `Cancel` gave 404 for the key of a paid list. `GetListProgress` gave 0 for a list in lost history.

## Cause

Each took the absence of a row for a fact.

## Fix

A list's key gives a conflict that says what it belongs to. An unknown list gives `data_loss` once the wallet has lost history.

## Tests

`TestAListsKeyIsNotSaidToHaveNoPayment`, `TestAForgottenListIsNotSaidToHavePaidNoLine`.

## Cost

In such a wallet, asking about a list before it has begun gives that error too.

## Attack

Nobody has attacked the fix yet.
