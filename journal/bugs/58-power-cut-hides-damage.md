# 58. A power cut hides damage to the last synced record

Mended. 2027-01-05.

## How it showed

In the third outside trials, a damaged last record was cut off as a torn write after 86 of 100 power cuts. The replica had then forgotten an entry that it had acknowledged, and did not know it.

## Cause

The mark that says how far the log has been synced was not synced itself.

## Fix

An append now ends only once the mark is durable. It is the same sync that mends [bug 44](44-restored-backup-passes-for-the-original.md).

We found no cheaper way. A power cut during one sync can leave any part of what was written, so whatever damage takes away afterwards looks like a part that never arrived. A replica must drop a torn record and vote, or
a power cut beside two lost sites would stop the group. So the proof must come from a later sync, or else every record must be written twice, to two files, which doubles the bytes and still takes two syncs.

Slow disks now take twice as long over an append, and `TestSlowDisksEverywhereStillElect` failed with 31 of 40 seeds, against 1 before. Four changes mend that wait.

- The answer to a pre-vote promises nothing, and no longer waits for the writes before it, unless the disk hangs. Those waits had also let two candidates finish at the same moment, and split the vote.
- A replica begins no new round of an election while its disk is saving this one's term, nor for as long again.
- A leader that commits nothing allows for the time that its two quickest followers' disks take, since any leader would have to.
- Beginning a segment no longer syncs the mark by itself.

## Tests

`TestAPowerCutDoesNotHideDamageToTheLastSyncedRecord` failed before, and fails with the planted bug `mark-not-synced`. `TestSlowDisksEverywhereStillElect` now fails with none of 100 seeds.
`TestAReplicaFarBehindIsNeededForTheQuorum`, which the prototype tipped, failed with none of 40.

## Cost

Fifteen writers each appended 16 KiB every 10 ms, on a busy machine's ext4 without a journal. These are two runs, with one mark.

| the mark | median, ms | 99th percentile, ms | processor time, µs |
|---|---|---|---|
| not synced, as before | 0.97, 0.88 | 2.7, 2.5 | 290, 232 |
| written over and synced | 1.46, 1.21 | 3.5, 2.7 | 357, 328 |
| renamed, and the directory synced | 1.48, 1.49 | 4.8, 2.9 | 333, 318 |

So a commit takes one sync longer. A disk counts as slow, or as hung, at half the time for each sync that it did before.

## Attack

A second reader made 72 power cuts on real file systems, as for [bug 44](44-restored-backup-passes-for-the-original.md). No record was lost whose append had returned.
The reader also checked that the early answer to a pre-vote promises nothing: a vote and an acknowledgement still wait for the disk.

Later the reader ran 1,000 simulated forms, in which the damaged replica is the only holder that returns beside two sites that were away. The end of its log was flipped, unreadable, cut off, zeroed or removed.
One mark was sometimes gone too, and the power failed again while it started. None lost an entry, and all went on once the other holders were back.
