# 191. An old mirror that cannot be looked at is taken for gone, and two mirrors restore

Mended. 2027-01-06.

## How it showed

A tester of the wallet found it in an attack on [bug 175](175-two-mirrors-restore.md). `kestrel wallet mirror NEW` ran while the old mirror's directory could not be searched, or met one I/O error from `stat`.
It succeeded, and left the old mirror unmarked in its place. Both mirrors restored, and sold for one receipt, in three runs of three for each trigger.

## Cause

`exists` took every error from `stat` to mean that there is no such file.

## Fix

Only "no such file" and "not a directory" now mean that. Any other error stops the change, which can be tried again.

## Tests

`TestOldMirrorThatCannotBeLookedAtIsNotTakenForGone` fails without the fix, both before a change and halfway through one. `TestOldMirrorIsGoneIfAFileHasItsDirectorysName` covers the other side.

## Cost

If the old mirror's disk has failed and is still mounted, its owner must unmount it before starting a new mirror. The error says so.

## Attack

A third tester ran both triggers again on the real program. The change stopped, and only one mirror restored and sold, in three runs of three each.
The cost is wider than a failed disk. A mirror that was moved out of a directory which its owner can no longer search cannot be named in its new place, in three runs of three, though the older program could name it. The error speaks only of trying again and of unmounting. A restore from that mirror to a new file works.
