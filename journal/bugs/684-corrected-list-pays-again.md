# 684. A corrected copy of an unfinished list pays its lines again

Mended for lists without a key. 2027-01-08. It was never released.

## How it showed

A review read it. `pay-list wages.csv` fails part of the way. The clerk corrects a line, saves `wages2.csv` and pays that. Neither its contents nor its name was known, so every paid line was paid again.

## Fix

A new list that has no key is refused if an unfinished list has paid one of its lines, or may have. The test is `TestACorrectedCopyOfAnUnfinishedListPaysNoLineAgain`.

## Cost

Such a list first reads the payments of the owner's earlier lists. We have not timed that on a long history.
[The caveats](../caveats.md) say why a new key, and a copy of a finished list, still pay.
