# 199. A mark that an older program left can keep a wallet from starting a third mirror

Closed by removing what it depended on. 2027-01-08.

## How it showed

A tester who attacked the fix for [bug 194](194-older-programs-change-of-mirror.md#attack) found it, in 12 runs of 12. A program from before [bug 175](175-two-mirrors-restore.md) was mended is killed just after it marks the old mirror, and the new mirror is then lost.
`kestrel wallet mirror` with a third file says wrongly that another copy of the wallet has used the old mirror. The store then does not open, and neither mirror restores, until the old mirror is renamed. Nothing is lost.

## Cause

The older mark names its successor only by a path. `replacedByAnother` compares that with the store's present mirror, which is now the third.

## Fix

The older program was never released, and bccdaaf2 always writes a lineage in its mark. So the code that finished an older program's change of mirror, which was the fix of bug 194, is gone.
A mark with no lineage now always counts as another copy's. That cannot sell twice, and a store that meets one in mid-change still opens once the old mirror is renamed.

## Tests

`TestAThirdMirrorFollowsAnUnfinishedChange` runs the same kill and loss with the mark that released programs write. `TestAMarkThatNamesNoLineageIsAnothers` keeps the refusal.

## Cost

None.

## Attack

Nobody but its author has tried the change yet.
