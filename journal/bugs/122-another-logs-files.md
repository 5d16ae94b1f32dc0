# 122. A replica takes another replica's log for its own, and passes it on

Mended. 2027-01-05.

## How it showed

The independent check's plan `scrambled`, with seed 950001 at `12eb9ee`, copied the `.wal` files of `shard-0-d` over those of `shard-1-d` while that site was stopped. The replica started without a complaint, and two peers took the other shard's entries from it during a poll.
All three were outvoted, and mended themselves after about 55 s. No client got a wrong answer in that run.

In the plan `foreign`, with seed 950002, one such site stopped a shard for 73 s after a power cut, though the other four were sound. That breaks P7, P18, P21, P47 and P48 of [the promises](../promises.md).

## Cause

A record's checksum covered its place, but every log has the same places. Only the manifest said whose directory it was, and the marks ask only that the log be long enough.

Looking for like cases, we found a second. If one earlier file of the log was put back from a backup, entries that a later leader had replaced could come back. Only the indexes of two neighbouring files were compared, and not their terms.

## Fix

Every record's header now names its *owner*, by a hash of the cluster, the node and the replica's identity. A record of another owner counts as damage, when the log is opened and whenever it is read later.
So the replica repairs itself as after any other damage, and passes nothing of it on. The hash has 24 bits, which the header had to spare, so one foreign log in 16 million would pass.

When a log is opened, the first record of each file must also follow on from the very entry that the file before it holds, in term as well as index. Otherwise the log begins after that point.

We did not mix the owner into the header's checksum, since a record of another format must still be told from a damaged one. Nor did we put a checksum into the marks, which would cover only the last file.

## Tests

`TestAnotherLogsFilesAreDamage` and `TestAnOldCopyOfOneSegmentBringsBackNoReplacedEntry`, which has 500 random logs, failed before. `TestNoRecordOfAnotherOwnerIsRead` also strikes a log that is open.
The planted bugs are `any-log-is-our-own` and `segments-need-not-join`.

The plan `foreign` was run again at `8d92a22`, with seed 950007. It has both of the first cases. All ten foreign logs were replaced, with no alarm and no stall.

## Cost

**The log's format goes from 1 to 2.** A replica refuses an older log with a clear error and leaves it alone, and nothing converts one. A record is as long as it was.

## Attack

A second reader opened 30,000 logs in which one to four files had been swapped for old or foreign ones. No wrong entry was read, but 207 logs ended early with no error.
In each, junk in the empty segment passed for a torn first write, and the marks were then compared with the start of that segment. They are now compared with the end of the last record, and `TestJunkInTheEmptySegmentHidesNoLostRecord` holds that.

Another reader ran 800 random forms in a simulated group whose leaders had left entries that were later replaced. At one or two sites, some or all of the log's files were replaced by a peer's, by that site's own of an earlier time, or by those of its earlier identity.
That was done in place or by renaming, with or without the marks, and under a running replica or after a power cut. No wrong entry was applied, and every replica mended itself. In 900 runs with other faults of disks, the new checks stopped no group.

The first reader then ran the same 30,000 logs again. None ended early, and none gave a wrong entry.
