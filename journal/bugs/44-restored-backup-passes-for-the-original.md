# 44. A backup that is restored over its directory passes for the original

Mended. 2027-01-05.

## How it showed

In the third outside trials, one site was restored with `cp -a` or `rsync -a` while two others were down. Its replicas voted at once, 17 coins were spent twice, and 342 audits did not balance.
With all five restored, the status said HEALTHY.

## Cause

Only the manifest's inode marked a directory as the original, and the manifest is replaced only at a checkpoint. If there had been none since the backup, `cp` wrote over that same inode and `rsync` skipped the file.

## Fix

A tool can put any bytes into a file that it finds, and keep that file's identity. What it cannot do is give an old name back to the file that once had it. So the end of the log is now kept in the *name* of a small file,
the mark, together with a hash of that file's own inode number and time of birth. Every append renames the mark, and syncs the directory, before anything is acknowledged. A backup that lacks a single record has a mark whose name is gone,
so restoring it makes a new file, which does not match its name. A rename is atomic, so no crash makes an original look like a copy, and `chown` and `chmod` change neither the name nor the identity.
The replica records in its manifest that it is a copy before it makes marks of its own.

If the tool deletes nothing, as with `cp` and `tar`, the newer marks stay too. The replica then knows that it has lost records, and rebuilds itself once three others can spare it.

A backup of a running replica usually misses the mark, which is renamed between the listing and the reading. So a log without a mark is a copy. There are two marks, so that the loss of any one file at three sites still costs nothing.

Three attempts were not kept.

- The marks were first empty. The script `empty-file` of the step `stalls` removes a directory's empty files at three sites, and that stopped the group. They now hold a line of text.
- The prototype wrote the manifest again every second. That missed the last second, was held up by long loads and saves, and starved a slow disk of checkpoints.
- We first had one mark, and trusted a log without it if its segments' times of change and of modification were equal. A second reader got past that with tools that set no times.

## Tests

These failed before: `TestABackupThatIsRestoredOverItsOwnDirectoryDoesNotPoll`, `TestABackupFromBeforeALongLoadIsNoticedWhenItIsRestored` and its twin with a long save, and `TestDirectoriesThatAreRestoredInPlaceSpendNoCoinTwice` on real processes.
`TestABackupThatLacksOneEntryDoesNotPoll` takes six kinds of tool, and `TestOnlyTheLogThatWasWrittenIsOriginal` the real ones. `TestNoPowerCutMakesAnOriginalLookLikeACopy`, `TestACrashWhileARestoredBackupIsOpenedDoesNotLiftItsBar`
and `TestAReplicaWithSlowSyncsStillSavesCheckpoints` guard the edges. The planted bugs are `restored-log-passes-for-the-original`, `restored-log-is-forgotten` and `backup-without-a-mark-passes`.

The independent check's plans `overwritten` and `resynced`, run while there was still only one mark, broke no promise. The first exited with 1 all the same, because that run had no moment without a fault in which to judge the status.

## Cost

- A second sync in every append; see [bug 58](58-power-cut-hides-damage.md).
- The file `log-end` gives way to two files named `log-end-…`. No other format changes, but a directory of an earlier release has no marks, and so counts as a copy until `kestrel vouch` is run on it.
- If both marks are removed at three sites of a group, it waits for `kestrel vouch`.
- A tool that reads a running replica's directory may complain of files that have vanished.

A snapshot of a device or of a file system keeps names and identities alike. That is [a disk that goes back without a trace](../five-sites.md).

## Attack

A second reader restored a log in 25 ways with the real `cp`, `rsync` and `tar`, five of them from backups made of hard links. Each was tried with the marks and without, and with one record missing and with several segments.
That was done on ext4, on ext4 with old inodes of 128 bytes, on XFS and on btrfs. On each, and on ext4 with `fast_commit`, a writer was also killed twelve times, and the device as it then stood was mounted as after a power cut.

- With the first fix, a backup without its mark passed for the original after `cp -r` or `rsync -r --inplace`, and with old inodes after most tools. With two marks, no old copy passed.
- On those file systems no kill or power cut made an original look like a copy.
- On ext4 without a journal, 12 of 12 power cuts did, since the new marks themselves were never synced. With that sync, none of 12 did.

All of this was on one kernel. ZFS and network file systems were not tried.

A second reader then attacked the change that gave the marks their text. The twelve restores of `TestOnlyTheLogThatWasWrittenIsOriginal` are still noticed.
Marks that were emptied, cut short or written over did no harm, and nor did a half-written `log-end-new`. Crashes and a full disk were judged by reading only: a mark gets its name after its text is synced,
and the old marks go last, so either leaves the old ones valid. The change had three side effects.

- The two marks had the same text, so a tool that joins equal files, such as `hardlink`, made an original count as a copy. Each text now ends with the hash of its own file's identity.
- Opening a log, and vouching for one, now need room for two small files' contents.
- The simulator's faults that damage a byte choose among files that are not empty. `filesOf` now leaves the marks out, so that it chooses among the same files as before.

A second reader found no way to break the marks' separate texts, by reading only: the identity is now taken before the text is written, but a write does not change it, the text is still synced before the mark gets its name, and the file is closed on every path.
