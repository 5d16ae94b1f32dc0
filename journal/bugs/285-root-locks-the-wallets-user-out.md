# 285. One command by root locks a wallet's user out

Mended. 2027-01-08.

## How it showed

Root ran `wallet balance` on another user's wallet, which bccdaaf2 had made or which had been moved. That user could no longer open it: "permission denied".

## Cause

Opening can now make files: the first mirror, the note of the current one, and a mended store or mirror. They were private to whoever ran the command. So was the store after a change of passphrase.

## Fix

Each of those files gets the store's user and group.

## Tests

`TestRootLeavesAWalletsFilesToItsUser`, which needs root.

## Cost

None.

## Attack

[The wallet's review](../wallet-review.md) found it and wrote the fix. Nobody else has tried that yet.
