# 286. A passphrase is set while the recovery phrase lies beside the store

Mended. 2027-01-08.

## How it showed

A demo's wallet was renamed, or named by a link. `wallet passphrase` reported success, and the file with its phrase still gave all the keys.
Another wallet was refused a passphrase because of a file `WALLET.phrase` that did not hold its phrase.

## Cause

The guard looked only for a file's name.

## Fix

It reads every `*.phrase` in the directories of the store and the mirror, and in the one where the store began. It refuses a first passphrase if one holds this store's phrase.

## Tests

`TestNoPassphraseIsSetWhileThePhraseLiesOpen` and `TestAnotherWalletsPhraseDoesNotKeepAPassphraseOff`.

## Cost

`wallet restore` still sets a passphrase beside such a file, since its user has just read the phrase from there.

## Attack

[The wallet's review](../wallet-review.md) found it and wrote the fix. Nobody else has tried that yet.
