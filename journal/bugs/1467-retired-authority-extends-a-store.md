# 1467. A retired authority can add to a backup's store

Partly mended. 2027-01-09. K43 in the list of 1bac1a95, from a review.

## How it showed

In a test, a backup had gone on under a new authority. A credential of the old one then added a record, and both `verify` and the plan took its payment.

## Cause

Any record could be signed under any authority that the cluster ever had.

## Fix

The index is a chain of hashes, so its last record vouches for the rest. That one may be a retired authority's only if no earlier record is a present one's.

## Tests

`TestARetiredAuthorityAddsNothingToAStoreThatHasLeftIt`.

## Cost

Each command reads the whole index of a store that ended under a retired authority. One whose backup went back to its old credential during a rotation, and stopped, needs `--end-before`.

## What is left

A store that ended under the stolen authority, or from which the thief can delete all later records (`TestARetiredAuthorityAddsNothingToAStoreThatStoppedUnderIt`). Such a thief can write every byte that a longer true store would have, and we promise that old stores stay good.
Whoever has the backup's present credential can forge its log too. Replicas' signatures on each run would stop that, and are not built.

## Attack

Nobody has attacked the fix yet.
