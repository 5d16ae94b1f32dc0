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

A running replica also stops at its next write if one of its two marks has been removed, and is well again after a restart. The guarantees used to say that the loss of one mark does no harm, which was true only of a replica that is stopped.
At three sites at once this stops payments until they are restarted. We did not have it write the mark again, because a mark that vanishes is also the first sign of a backup that is being copied over the directory.

## Attack

A second reader looked for a sound replica that the new check would stop, since it lists the directory while the marks are being renamed. Every name that it can see lies beyond the record that it compares with,
and no such stop showed in 900 random runs. The plan `slips` was not run again by this reader.
