# 216. The issuer is told to make a settled redeem again

Mended. 2027-01-08.

## How it showed

A bank's redeem settled. The issuer submitted the same order from its own wallet, and was told to prepare a new one.

## Cause

`Submit` refused an order that it could not send before it had asked what became of it.

## Fix

Whatever keeps a wallet from sending an order of its network, even a lack of signatures, it asks for the outcome first. It returns a settled order as confirmed, and `ErrMaybePaid` if the cluster cannot say.

## Tests

`TestAnyWalletSaysWhetherARedeemHasSettled` and `TestTheWalletsCommandsForgiveTheirUsersSlips`.

## Cost

A refusal takes a question to the cluster.

## Attack

Nobody but its author has tried the fix yet.
