# 846. A mirror that returns after a restore without it pays and sells twice

Mended in part. 2027-01-09. Found by a test of the clients.

## How it showed

A shop restored from its phrase alone, accepted, and traded. Its mirror came back, and it restored from that, as the command had advised. One key and request were paid twice, and a receipt was taken twice.

## Cause

The store from the phrase has a new name, so the old mirror's note of the last commit never heard of it. The same held for a salvage.

## Fix

`accept` leaves a note for the recovery phrase, which makes every earlier store of that phrase stale. Merely trying the phrase out leaves none.

## Tests

`TestAMirrorThatReturnsAfterARestoreWithoutItIsStale`.

## Cost

One more small file. Like the other note, it helps only where the cache directory is the same.

## Attack

A second tester found no wallet that was falsely stale. The old mirror still sells twice if the store that stood in for it had `--no-mirror` or another cache directory, or was accepted by an earlier release.
[Marks](1000-machine-is-put-back.md) have since mended that for another cache directory, and for an earlier release's store once it has sold or paid under this one. A store with no mirror sends none.

## A second fix

A store that has lost history, as any stand-in has, now sends marks even with no mirror (`TestAMirrorThatReturnsAfterAStoreWithNoneHasStoodInIsStale`).
A stand-in of an earlier release cannot be found: its sales changed nothing at the cluster, or in any file that the returning mirror knows of.
`TestAMirrorThatReturnsAfterAnEarlierReleaseHasStoodInDoesNotSellTwice` shows that, and fails.

## Since turns

A stand-in that is accepted now takes over the store's [turn](../one-fence.md), so the mirror that returns is stale however long it has lain. A stand-in of 1bac1a95 or bccdaaf2 still cannot be found.
