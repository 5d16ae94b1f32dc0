# 283. Looking at a backup turns the current wallet away

Mended. 2027-01-08.

## How it showed

A wallet's mirror was lost, and `wallet balance` was run on a backup of its directory. From then on the current store was refused as an old copy.
The error said to restore from the backup's mirror, which lacked all the change since.

## Cause

The backup took its own mirror for one that had been moved, and wrote the note of the current mirror, although it knew that it was stale.
That note refused every other copy, however much more history it had.

## Fix

A copy that is behind writes no note until its owner accepts it. A note refuses only a copy whose whole history the named mirror has. Any other opens, and is stale.

## Tests

`TestLookingAtABackupAfterLosingTheMirrorLosesNothing`. The planted bugs are `wallet-old-copy-names-its-mirror` and `wallet-parted-copies-both-pay`.

## Cost

If the cache directory is lost too, the current wallet needs `wallet accept`.

## Attack

[The wallet's review](../wallet-review.md) found it and wrote the fix. Nobody else has tried that yet.
