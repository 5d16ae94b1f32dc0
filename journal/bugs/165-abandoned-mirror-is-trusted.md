# 165. A change of mirror that is killed leaves a mirror that a restore trusts

Mended. 2027-01-06.

## How it showed

A second reader of the wallet's fixes found it. `kestrel wallet mirror NEW` was killed once NEW was full, and the store went on with its old mirror and made a sale.
A plain restore from NEW then succeeded. The wallet was not stale, and sold again for the same receipt. Since the fix of [bug 157](157-old-store-calls-its-mirror-old.md), running the command again even advised that restore.

## Cause

A new mirror was complete before the store named it, and nothing in it showed whether the store ever had.

## Fix

The commit that fills a new mirror marks its head as unfinished. The mark is cleared once the store has saved the mirror's name, or when that store is next opened.
Until then a restore refuses the mirror, and so does any store that is not exactly at its end. A salvage still reads it, and leaves the wallet stale.

## Tests

`TestMirrorThatTheStoreNeverUsedRestoresNothing` cuts the change short at each write in turn, and fails without the fix. In the reader's steps, both the restore and the second command are now refused.

## Cost

Starting a mirror takes two more commits. The head has one more field, which older mirrors lack, so one that was abandoned before this fix is not recognised.

## Attack

Another reader found that a later kill still leaves two mirrors that a restore trusts, if the store is then lost. That is [bug 175](175-two-mirrors-restore.md), which has since been mended.
