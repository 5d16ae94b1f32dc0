# 202. A cloned machine lets both sides of a partition confirm a spend

Fixed. 2027-01-08.

## How it showed

A block-level clone of c started beside d and e, while c ran on with a and b. Each side confirmed a spend of one coin. It also happened if the clone had rejoined before the partition.

## Cause

Both copies voted under one identity. The clone passed for a restart, and no rule applied to an original that had never restarted.

## Fix

[Anchors](../anchors.md). A clone is unproven. If its nonce commits, that fences the original.

## Tests

`TestOnlyOneSideOfABlockLevelCloneCommits` and `TestARecoveredCloneFencesItsOriginal`. The scene `cloned-machine` of `TestAnAccidentCostsNoPayment` has it on real processes.

## Cost

Every checkpoint keeps each identity's last nonce. A clone that includes memory, or a durable anchor, is still unsafe.
