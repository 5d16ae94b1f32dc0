# 1469. A slow clock on the backup's host puts a restored cluster's time ahead

Mended. 2027-01-10. An outside test of the operator's tools found it. It broke RT1 and S8.

## How it showed

The backup's clock was 30 minutes slow, and all others right. The restored cluster began 30 minutes ahead, so a guest reclaimed a reservation of 20 minutes after 34 s.

## Cause

A restore took log time less the date of the backup's record for the old cluster's lead over its hosts.

## Fix

Each record also says how far the middle one of the sites' clocks was ahead of the backup's. Every answer of every release has a date. A restore goes by the sites, unless its own clock has yet to reach their time, and so sides with the backup.
A fast clock no longer makes the store's time too late either. The tester read that `--from-build` kept the earlier build's whole lead for ever. That now shrinks as it does in a cluster.

## Tests

`TestABackupsSlowClockDoesNotPutTheRestoredTimeAhead` and `TestOnlyThreeSitesShowThatAClockIsBehind`. The tester's script holds.

## Cost

A record has one more field while the clocks differ. If three sites' hosts were ahead, and are so still, the new time no longer allows for a cluster that ran on to within that error of the build.

## Stores of 1bac1a95

Their records have only the backup's clock. A slow one, and a cluster whose time was truly ahead, give the same bytes. Keeping the lead in the first case lets deadlines pass early, and dropping it in the second lets a lost payment settle again.
So if such a store shows a lead of over a window, the plan and the build stop, and ask for `--backup-clock-behind`. That is the field which the record lacks, and the backup's host usually outlives the disaster.
A shorter lead is waited out, so every other old store restores as before. Demanding a base by this release would have left none to restore from, if the disaster came first.
The test is `TestAnEarlierBackupsSlowClockDoesNotPutTheRestoredTimeAhead`.

## A backup that has heard only two sites

A second reader found the bug again in a new store. If the backup starts while three sites are away, it fetches the ends of the logs from the other two, and cannot know the sites' lead.
It wrote zero, which a restore took for their word. A reboot in the disaster is also just when a clock goes wrong.

A record now says `clocks_compared` if it knows the lead. A lead of zero without that leaves the same doubt as a record of 1bac1a95. Earlier releases ignore the field. Going by the two sites instead would let two wrong clocks drop a true lead.
The tests are `TestARecordSaysWhenTooFewSitesHaveToldTheTime` and `TestABackupThatHeardTwoSitesDoesNotVouchForItsClock`.

We first marked the doubtful records instead, which left those of 1952eb96 to pass for sound. Marking the sound ones doubts them all.
That costs a store of 1952eb96 one flag, and only if it shows a lead of over a window. The second test now has a record of that release, and failed with the first mark.
