# 405. A key that a wallet has forgotten pays again

Mended. 2027-01-08.

## How it showed

An old copy of a wallet was found stale, and its owner accepted it. A job then repeated a payment whose key was in the lost history, and it was paid twice.

## Cause

A key has no date, so the wallet could not tell a forgotten key from a new one.

## Fix

The caller can date its key. A wallet that has ever been stale pays for an unknown key only if that is dated over 30 seconds after `accept`. No wallet takes a date more than 30 seconds ahead, since that could later pass for a new one.

## Tests

`TestAForgottenKeyIsNotPaidAgainAfterAccept`. The planted bug is `wallet-forgotten-key-pays-again`.

## Cost

After a loss of history, callers must send dates for good. One that sends the present time with every repeat defeats the rule.
