# 159. After an old file of the log was empty or could not be opened, the log is never compacted again

Mended. 2027-01-06.

## How it showed

A tester who attacked the fix of [bug 145](145-file-cannot-be-opened.md) found it. One old segment failed to open at a start, or had been emptied. With a limit of 1 MiB, the log then grew to 7 MB in 80 s, while the status was healthy.
The case of the empty file was older than that fix. No answer was wrong, but the disk would have filled.

## Cause

Compaction must keep the segment that holds the last record. It took a next segment with no records as the sign of that, and a segment that cannot be read has none either.

## Fix

Compaction compares the segment with the place of the last record.

## Tests

`TestALogIsCompactedPastASegmentThatWasEmptyOrCouldNotBeOpened` fails without the fix.
The tester's script was run again: the replica whose old file failed to open and the one whose file was emptied each kept two or three files of about 0.1 MB, as the others did, also after another restart.

## Cost

None.

## Attack

A second tester read the change, and found no way for it to remove the last record. Under load, three times, two sites' shards and coordinators were killed, had up to five old files of the log emptied, and were restarted and killed again four seconds later. Each time the cluster became healthy, and every log shrank to two or three files. After a last restart of all five sites, the audit balanced.
