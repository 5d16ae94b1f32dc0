# 194. A change of mirror that an older program left halfway ends with two wallets, or with no mirror that restores

Mended. 2027-01-06.

## How it showed

A tester of the wallet found two gaps in the fix of [bug 175](175-two-mirrors-restore.md), each in three runs of three. Both begin with the older program killed after its store had named the new mirror.
In the first, the older program restored a copy from the old mirror, and changed that copy's mirror. The new program then opened the first store too, and both sold for one receipt.
In the second, the new program was killed as it finished the change, after the mark. With the store lost, both mirrors were refused, and only a salvage worked.

## Cause

The older program's mark has no lineage, and an empty lineage was taken for an ancestor of any. Its unfinished mirror lacks the old one's path, so a restore could not look for the mark.

## Fix

A mark with no lineage counts as the store's own only if it has the path of the store's mirror. The store writes the old mirror's path to an unfinished head that lacks it, before it makes the mark.

## Tests

`TestOlderProgramsMarkCountsByItsPath` and `TestOneMirrorRestoresWhileAnOlderProgramsChangeIsFinished` fail without the fix.

## Cost

Finishing an older program's change takes one more write. Such a mark still cannot tell apart two mirrors that have had the same path.

## Attack

Not yet made.
