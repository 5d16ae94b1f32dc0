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

A third tester ran the first case again on the real programs, and only one wallet sold, in three runs of three. So too the second, where one mirror restored, though the added write moves the step at which that kill falls.
The tester then killed each program at each of the first 26 syncs of a change of mirror, kept or removed the new mirror, and had the new program start a third. In 100 trials of 104 the store opened, and only the third mirror restored.

The other four show a fault that this fix brought in, and that remains as [bug 199](199-older-programs-mark-shuts-a-store.md). The older program is killed after it has marked the old mirror, but before its store has noted that. The new mirror is lost before the store is next opened.
`kestrel wallet mirror` with a third file then fails, and says wrongly that another copy of the wallet has used the old mirror. From then on the store does not open, and neither mirror restores. That happened in 12 runs of 12, and in none of 12 when the older program started the third mirror.
The cause is that `replacedByAnother` compares the path in the mark with the third mirror's. Nothing is lost: the store opens once the old mirror has been renamed.
