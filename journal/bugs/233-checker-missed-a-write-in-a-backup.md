# 233. The simulator reported an entry as committed on two disks, though three held it

Fixed, in the checker. 2027-01-08.

## How it showed

With the prototype of the restart rule, seed 8082001429 failed: "shard-0-d has committed {7 2}, which is on 2 disks".

## Cause

We replayed the seed with a line for each sync, and for each record of each backup.

| second | what happened |
|---|---|
| 1.3179 | Replica b has written entry 7, and not yet synced it. A backup is taken, which holds what the process sees, entry 7 included. Then b is wiped. |
| 1.3221, 1.3344 | Replicas d and e sync entry 7. |
| 1.3307 | Replica b is restored from the backup. Entry 7 is now durable there. |
| 1.4693 | Replica b syncs entries 8 to 13, in the record that follows entry 7, and acknowledges them. |
| 1.5438 | The leader, d, commits. The checker has only d and e down as holders of entry 7. |

The checker learnt of entries only from syncs, and no sync ever covered entry 7 at b. The system was right: three disks held the entry.
The log also held the record that b's anchor named, so b had forgotten no promise.

## Fix

When an image is put on a disk, the checker reads the image's log. It counts that disk as a holder of those entries alone, and compares them with the peers' as it does after a sync.
With that change alone, the seed's trace is the same line for line, but for the alarms, up to the point where they had ended the run. It then runs to its end, and passes.

## Tests

`TestACommitNeedsThreeDisksThatDurablyHoldTheEntry` builds the case by hand, and fails without the fix. It also requires the alarm in three true cases:
the third disk has only written the entry, has written it and been backed up, or is restored from an earlier backup.

## Cost

None.
