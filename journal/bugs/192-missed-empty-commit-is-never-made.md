# 192. After a kill between two commits, one bad bit takes a sale back in silence

Mended. 2027-01-06.

## How it showed

A tester of the wallet killed `receive` between its commit and the empty one that follows. The wallet then showed the request as paid.
Before the next change, the tester flipped one bit in the newer meta page of a store with no mirror, or of a mirror whose store was then lost. The sale was gone with no error, and the receipt sold again, in three runs of three each.

## Cause

bbolt goes back one commit if its newer meta page is damaged. The empty commit makes that harmless, but nothing made up for one that a crash had prevented.

## Fix

Once a mirror, or a store with no mirror, has been opened and checked, `ensureSpareMeta` compares the roots in its two meta pages. If they differ, or one page is damaged, it makes the empty commit.
A restore does the same for the old mirror whose mark it relies on.

## Tests

`TestOpeningMakesUpForAMissedEmptyCommit` and `TestMarkThatARestoreReliedOnSurvivesDamageToAMetaPage` fail without the fix.

## Cost

The first opening after such a crash, or after damage to a meta page, makes one more commit. It fails if the disk has no room for that. Other openings write nothing more.

## Attack

Not yet made.
