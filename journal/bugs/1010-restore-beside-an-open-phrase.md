# 1010. A wallet shows things without its passphrase

Mended. 2027-01-09. Listed as K55, by a review of the known issues.

## How it showed

`wallet restore` set a passphrase while a `.phrase` file beside the store gave all its keys. The keys of a store's rows also show names, addresses, amounts and references.

## Cause

Only a change of passphrase had the check of [286](286-a-passphrase-beside-the-open-phrase.md). Rows are found by ranges of their keys.

## Fix

Every new store that gets a passphrase has that check. It also [hides its rows' keys](../hidden-keys.md). An older store does once its passphrase is changed.

## Tests

`TestARestoreSetsNoPassphraseWhileThePhraseLiesOpen`. `TestAStoreHidesItsOwnersNames`, and the rest of both files named `hidden_test.go`.

## Cost

Such a restore is refused until the file is moved away.

## Attack

Nobody has attacked the fix yet.
