# 199. A mark that an older program left can keep a wallet from starting a third mirror

Open. 2027-01-06.

## How it showed

A tester who attacked the fix for [bug 194](194-older-programs-change-of-mirror.md#attack) found it, in 12 runs of 12. A program from before [bug 175](175-two-mirrors-restore.md) was mended is killed just after it marks the old mirror, and the new mirror is then lost.
`kestrel wallet mirror` with a third file says wrongly that another copy of the wallet has used the old mirror. The store then does not open, and neither mirror restores, until the old mirror is renamed. Nothing is lost.

## Cause

The older mark names its successor only by a path. `replacedByAnother` compares that with the store's present mirror, which is now the third.

## Fix

None has been tried. The store would have to remember the path of every mirror that it has begun since the old one. We keep the fix for bug 194, since without it a wallet could sell twice.

## Tests

`TestAThirdMirrorFollowsAnOlderProgramsUnfinishedChange` has the build tag `findings`, and is expected to fail.

## Cost

None.

## Attack

There is no fix to attack.
