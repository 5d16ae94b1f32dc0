# 100. A backup that is copied over a running replica goes unnoticed

Mended. 2027-01-05.

## How it showed

The independent check's plan `slips` ran `cp -a backup/. data/` under the running replicas of two sites. None of the twelve stopped or logged anything for over 12 s, and the status said that two sites could be spared.
When two other sites were killed and these two restarted, payments stopped for the 50 s until the others returned. No answer was wrong.

## Cause

`cp` writes over a file in place, so the log's segment kept its identity, and the replica went on writing beyond a hole. Only the scrub would have found that, up to a minute later.

## Fix

The check that [bug 45](45-lost-log-goes-unnoticed.md) makes every three seconds also stops the process if the directory holds a mark from before the log's last record. The replica then starts again as a copy.
A backup that has missed both marks is found within a minute, like any other damage: the scrub mends the log from memory, and now also writes a manifest again that is not the one that it wrote.

## Tests

`TestABackupThatIsRestoredUnderARunningReplicaIsNoticed` takes six kinds of tool, with the marks and without. It fails with the planted bug `backup-under-a-running-replica-goes-unnoticed`.

## Cost

A replica lists its directory every three seconds.

## One mark that is removed

A running replica used to stop at its next write if one of its two marks had been removed, and for a while the guarantees were weakened to say so. At three sites at once that stopped payments.
We had feared to write the mark again, because a mark that vanishes may be the first sign of a restore.

It now makes the mark again, if the other is there and the check above passes. That hides no restore. The new mark says where the log really ends, so an older log beside it is seen as damaged, and a backup's own marks are not removed.
If both marks have gone the write still fails, since that is how `rsync --delete` begins.

`TestRunningReplicasPutBackAMarkThatIsRemoved` and `TestAnAppendPutsBackAMarkOnlyIfNothingElseIsWrong` failed before, and `TestAPowerCutWhileAMarkIsPutBackLeavesTheOriginal` cuts the power at each step.
The planted bug is `mark-is-put-back-without-a-log`. The independent check's plan `running-marks` again demands that no replica stops.

A second reader removed marks under a busy log on a real file system, 640 times. In 560 of them `cp`, `rsync` or `tar` restored a backup at the same time, with its marks or without.
The log was afterwards whole, or counted as a copy or as damaged. It never passed for the original while it lacked a record. With no restore, all 80 went on.

## Attack

A second reader looked for a sound replica that the new check would stop, since it lists the directory while the marks are being renamed. Every name that it can see lies beyond the record that it compares with,
and no such stop showed in 900 random runs. The plan `slips` was not run again by this reader.

The reader also attacked the putting back of a mark. In 30,000 runs, the single steps of a restore came in a random order between appends: a mark or segment was removed, replaced or written over in place. Then the power was cut.
The log always counted as a copy, or as damaged, or held all that had been promised.
