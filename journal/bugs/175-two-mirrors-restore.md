# 175. A change of mirror that is killed near its end leaves two mirrors that a restore trusts

Mended. 2027-01-06.

## How it showed

A second reader of [bug 165](165-abandoned-mirror-is-trusted.md) found it. `kestrel wallet mirror NEW` was killed after NEW was finished, and before the old mirror was marked as replaced.
The store was lost before it was next opened. It was restored from one of the mirrors, and made a sale. A later restore from the other succeeded, passed `check`, and sold again for the same receipt, in four runs of four.

## Cause

`changeMirror` clears the new mirror's mark before it marks the old one. In between, only the store knows that the old one is still to be marked.

## Fix

One write now decides which mirror counts: the mark on the old one. The new mirror stays unfinished until that mark is made.
That alone would leave a moment in which neither could be restored from. So an unfinished mirror's head has the old one's path, and the mark has the new one's lineage, which tells it from any other file at its path.
A restore accepts an unfinished mirror if the old one has been marked in its favour.

A store whose new mirror is unfinished does not open until it has marked the old one, or that is gone. If another copy has used the old one meanwhile, the store is refused, and its owner is sent to that copy.

The wallet still cannot mark a mirror that is not in its place, or a copy that its owner has made by hand.

## Tests

`TestOnlyOneMirrorRestoresAfterAChangeThatWasCutShort` cuts the change short at each write in turn. `TestOneMirrorRestoresEverythingAfterAChangeThatWasCutShort` also wants one mirror to restore every coin, and then brings the lost store back.
`TestUnfinishedMirrorIsNotTakenForALaterOneAtItsPath` and `TestStoreDoesNotGoOnWhileItsOldMirrorCannotBeMarked` cover the two refusals. All four fail without the fix.

The real command was killed at each of its 25 calls of `fdatasync`, on files that the older program had made. Each mirror was then restored from, in both orders, and shown one receipt.
Before the fix, five of those kills let the receipt sell twice. After it, exactly one mirror restored at every kill. The new program also opened every store that the older one left when killed.

## Cost

A mirror's head has two more fields. Older files lack them, and still open. A change that an older program left in the state above is finished when its store is next opened, as before.
A store whose old mirror is in its place but cannot be written, halfway through a change, used to go on. Now it waits until that file is mended or removed.
If the change is killed between the mark and its last write, and both the store and the old mirror are then lost, the new mirror needs a salvage. That finds every coin, and leaves the wallet stale.

## Attack

A second tester ran the real change of mirror on files that the older program had made. It was killed at each of its 25 calls of `fdatasync` and 26 of `pwrite`.
It was also given an I/O error at each call of `fdatasync`, `fsync`, `openat`, `flock` and `stat`, 94 in all. The two mirrors and the store were then shown one receipt, in four orders.
Exactly one of them sold, except after two of the errors from `stat`. In 90 runs a killed change was followed by another killed change, and exactly one of the three mirrors restored.

The tester found these, each in three runs of three, and none with its trigger left out:

- Any error from `stat` was taken to mean that the old mirror is gone. With one I/O error, or a directory that could not be searched, the change succeeded and left the old mirror unmarked in its place. Both mirrors restored, and sold for one receipt.
- The older program was killed in a change, restored a copy from the old mirror, and changed that copy's mirror. Its mark has no lineage, so the new program wrote over it when it opened the first store. Both sold for one receipt.
- The older program was killed in a change, and the new one was killed as it finished that change, after the mark. With the store lost, both mirrors were refused, since the new one's head lacks the old one's path. A salvage worked.
- One fault is older than this fix. A `receive` was killed between its commit and the empty one that follows, and the wallet then showed the request as paid. Opening a file did not make up the empty commit.
  So one bad bit in the mirror's newer meta page, before the next change, made a restore lose the sale with no error, and sell again. A store with no mirror did the same.

The first of these is mended as [bug 191](191-unseen-mirror-is-taken-for-gone.md), the next two as [bug 194](194-older-programs-change-of-mirror.md), and the last as [bug 192](192-missed-empty-commit-is-never-made.md).
