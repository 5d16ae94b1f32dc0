# 239. A restored replica said that it was ready while its disk still held its bar

Fixed. 2027-01-08.

## How it showed

In seed 39102422 a restored replica with a slow disk was proven, and reported ready. It lost power 77 ms later, and came back barred. Two other replicas had been restored meanwhile, so three were barred, and the group stopped. Nothing was lost.

## Cause

The bar is lifted by a new manifest, which takes three syncs. The released code waited for that before it called itself well. That wait went with the poll.

## Fix

A replica reports that it is recovering for as long as its manifest has a bar, or one is being written. Its votes count from the moment of its proof, as before.

## Tests

`TestARestoredReplicaIsReadyOnlyOnceItsBarIsOffItsDisk`, and the planted bug `ready-with-a-bar-on-its-disk`.

## Cost

A restored replica is ready three syncs later.
