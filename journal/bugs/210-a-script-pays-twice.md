# 210. A script cannot tell paid from unpaid, and a refund to another address is called confirmed

Mended. 2027-01-08.

## How it showed

`wallet pay` exited with 1 when it had paid nothing, when its payment was pending, and when it had paid but could not print. A job that retried paid twice.
A refund that was repeated with a corrected address said "confirmed", of the earlier payment to the wrong one.

## Cause

A plain payment had no name that its caller knew beforehand. The rule for refunds did not compare a repeat with the first call.

## Fix

Callers' keys, one rule for keys, requests and refunds, and five exit codes: see [paying at most once](../paying-once.md).

## Tests

`TestAKeyPaysOnceWhicheverWriteFails` and the others of `wallet/once_test.go`. `TestTheWalletsCommandsForgiveTheirUsersSlips` checks each exit code, and kills real commands at 19 points.
The planted bugs are `wallet-key-pays-twice`, `wallet-key-takes-other-contents`, `wallet-key-mints-twice` and `wallet-changed-refund-is-confirmed`.

## Cost

A key adds a row to its payment's commit, which is kept for good. A mint with a key takes one more commit.

## Attack

Nobody but its author has tried the fix yet.
