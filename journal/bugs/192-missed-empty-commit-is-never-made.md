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

A third tester ran the first steps again on the real program, and no receipt sold twice.
The tester then killed `receive` at its syncs, up to the eighth, killed or failed the next opening at its syncs and writes, opened the wallet again, and damaged the newer meta page. In 174 trials no sale was taken back, and the older program still opened every store before the damage.
In 14 of them the damaged file was refused, since the kill had come before a commit's meta page was written. The older program refuses such a file too, and a salvage works.

With the newer meta page damaged, one more bit was flipped, in 100 trials. Both programs accepted the same 72 files, with the right balance, and refused the other 28 without writing to them.
A restore with the wrong phrase, another wallet and a salvage wrote nothing to a damaged mirror. Nor did `balance`, `check` or a restore write to a sound one.
On a full tmpfs the wallet opened after each of 14 kills. With an I/O error on the added commit even `balance` fails, where the older program answered. A full file system that copies on write was not tried.
