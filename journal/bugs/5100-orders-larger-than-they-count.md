# 5100. One frame of orders stops a shard's leader

Mended. 2027-01-10. Found by [a second reading](../lots-second-reading.md). It takes a coordinator that lies, and no sound one sends such orders.

## How it showed

A leader made entries of 13 and 14 MB, where a replica stops if it is given more than 12 MiB. Each successor would have stopped at the same frames.

## Cause

The leader went by `Orders.Bytes`, which counts on small numbers: 8 bytes for a batch's name that may take 20, and one for an open batch that may take 15. 1952eb96 counts in the same way.
At level 3 a run could also name no shares, and so count for nothing.

A Prepare could be repeated in four bytes, too. Every replica then summed all of that batch's votes again, so a small entry could cost gigabytes at each replay.

## Fix

The leader measures the encoding of all but the hashes, at each level that it may log at, and goes by that. It logs one Prepare for each batch of a frame. A run of no shares is malformed.
What a replica refuses of level 2's entries has not changed, since every release must refuse the same ones.

## Tests

`TestNoOrdersMakeAnEntryThatIsTooLargeToPropose`, `TestOrdersHaveABatchsVotesRepeatedOnlyOnce`, `TestColumnsRefuseWhatRowsCouldNotSay`. The planted bug is `orders-are-taken-at-their-estimate`.

## Cost

The horizon and the Resolves of each frame are encoded once more. That was not timed. A liar can still make a shard slow, by repeating a Resolve.
