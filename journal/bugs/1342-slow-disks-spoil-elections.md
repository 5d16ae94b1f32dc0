# 1342. On equally slow disks, most elections need several rounds

Partly mended. 2027-01-09. K93. No answer was wrong.

## How it showed

[Bug 125](125-equally-slow-disks.md) left waits of up to 27 s when syncs take up to 2 s and sites are lost. We traced those, since the writes account for only half.

## Cause

- A write of over a second counted as a hung disk, even if all disks were as slow. Such a replica holds its pre-votes back. They then came all at once, several replicas stood, and the vote was split.
- A round of voting waited only for the replica's own disk. The first whose write was done began the next round, while a vote was still being saved.

## Fix

A disk hangs only after four times the write of the quickest majority, if that is over a second. While most disks are slow, a round also waits for each peer that is saving its term and does not hang.

| two sites are lost | seeds | mean wait | worst | over 30 s |
|---|---|---|---|---|
| syncs of up to 2 s, before | 6 | 18.3 s | 20.7 s | 0 |
| with the first half of the fix | 6 | 12.1 s | 12.9 s | 0 |
| syncs of up to 3 s, before | 24 | 29.2 s | 33.4 s | 9 |
| with the first half | 24 | 23.4 s | 27.2 s | 0 |
| with both | 24 | 20.2 s | 23.8 s | 0 |

## Tests

`TestEquallySlowDisksDoNotPassForHungOnes` fails without the fix, and with only its first half.

## Cost

While three disks are slow, one that really hangs is passed over later.

## What is left

With one round of voting, a failover and a payment take about eight times the longest sync. So syncs of about 4 s pass 30 s. A confirmation needs a sync, so some slowness passes it in any system.
`TestDoubtEndsInTimeThoughEverySyncTakesManySeconds` is expected to fail.

A second reader notes that this is no floor of every system at the test's 8 s: an election and one commit are two syncs, or 16 s. It is one for a design that elects, commits a first entry, and then logs at a coordinator and at a shard in turn.

## Attack

Nobody has attacked the fix yet.
