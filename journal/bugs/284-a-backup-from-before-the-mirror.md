# 284. A backup from before the first mirror sells twice

Mended. 2027-01-08.

## How it showed

bccdaaf2 made a shop's wallet, whose directory was backed up. The new program took a receipt. With the directory put back, `check` passed, and the same receipt was taken again.
Every backup of a wallet with bccdaaf2's default settings is of this kind.

## Cause

The note in the cache directory was named after the first mirror. Each such copy started a mirror with a random name, and so found no note.

## Fix

A lineage begins with a name for the time without a mirror, which is a hash of the store's header. The store's commits count as that time's records, so the usual comparison applies.
Starting a mirror is no longer noted as a change. Otherwise trying the new program on a copy would make the wallet itself stale.

## Tests

`TestABackupFromBeforeTheFirstMirrorIsStale` and `TestTryingTheFirstMirrorOnACopyLeavesTheWalletAlone`. The planted bug is `wallet-copy-before-mirrors-is-current`.

## Cost

A new passphrase gives a new header, so at first a backup was still missed if the passphrase was changed between it and the first mirror. A new store now has a random name, and one of bccdaaf2 a name from its
keys (`TestABackupFromBeforeTheFirstMirrorAndAnotherPassphraseIsStale`). So two stores of bccdaaf2 with one phrase count as copies of each other.

## Attack

[The wallet's review](../wallet-review.md) found it and wrote the fix. Nobody else has tried that yet.
