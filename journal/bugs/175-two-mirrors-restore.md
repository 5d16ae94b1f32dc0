# 175. A change of mirror that is killed near its end leaves two mirrors that a restore trusts

Open. 2027-01-06.

## How it showed

A second reader of [bug 165](165-abandoned-mirror-is-trusted.md) found it. `kestrel wallet mirror NEW` was killed after NEW was finished, and before the old mirror was marked as replaced.
The store was lost before it was next opened. It was restored from one of the mirrors, and made a sale. A later restore from the other succeeded, passed `check`, and sold again for the same receipt, in four runs of four.

## Cause

`changeMirror` clears the new mirror's mark before it marks the old one. In between, only the store knows that the old one is still to be marked.

## Fix

None has been tried. Marking the old mirror first would leave a moment in which neither can be restored from, and only a salvage would do.
Instead the new mirror's head could name the old one, so that a restore from it marks that. A restore from the old one would also have to disown the new, so the old one must learn of the change before the new one is finished.

## Tests

`TestOnlyOneMirrorRestoresAfterAChangeThatWasCutShort` cuts the change short at each write in turn. It has the build tag `findings`, and is expected to fail.

## Cost

None.

## Attack

There is no fix to attack.
