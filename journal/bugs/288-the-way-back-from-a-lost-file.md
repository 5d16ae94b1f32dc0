# 288. The commands lead away from the money of a lost wallet file

Mended. 2027-01-08.

## How it showed

- With the store lost and its mirror in place, each command advised creating a wallet there.
- `wallet restore` to any other name read no mirror, did not say so, and showed a balance of 0.
- The guide said that an empty store and its mirror hold no money, and should be removed.
- A phrase that was saved with a byte order mark was refused, for the spelling of its first word.

## Cause

The messages were written when most wallets had no mirror.

## Fix

A missing store's error names the mirror and the command. A restore of the keys alone says so, and how to get the coins. A phrase is read like other pasted text.

## Tests

The case "lost file" of `TestTheWalletsCommandsForgiveTheirUsersSlips`, and `TestAPhraseThatAnEditorSavedRestores`.

## Cost

None.

## Attack

[The wallet's review](../wallet-review.md) found it and wrote the fix. Nobody else has tried that yet.
