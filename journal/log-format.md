# The log on disk

2027-01-04, from c6d965c to 3a0d5f3. Partly replaced by [damage and wrong states](damage.md), on what damage costs.

**Problem.** Every replica syncs its log 100 to 200 times a second, thirty of them share one machine in the local
benchmark, and after a power cut a torn write must be told from damage: one is cut off, the other costs the replica its
identity (trap 12).

## What was built

- **One record for one fsync.** A record holds the term, the vote, the commit index and all the entries that gathered
  during the last write. It survives whole or not at all. With a record for each entry, a tear could keep a change of
  members and lose the commit index that came with it, which the Raft library relies on.
- **Torn or damaged.** A record is begun only when the one before it is synced. So a bad record with a good header
  anywhere after it is damage, and any other is a torn tail. A header's checksum covers its segment and offset, so an
  entry that happens to look like a record is not taken for one.
- **An empty last segment.** The next file is always made in advance. If the highest file has records, the newest has
  been lost, and that is damage.
- **Opening reads headers only**, but for the last segment and what follows the checkpoint. Otherwise thirty replicas
  would read 15 GB after a power cut. Old entries are checked when a follower asks for them.
- **The manifest holds its own file identity** (inode and time of birth). Each manifest is a new file, so a backup is
  recognised even when `cp` or `rsync` writes it over the live files and their inodes stay. The first plan, one
  permanent identity file, would have missed exactly that.
- Entries use our own encoding, the same on disk and on the wire, so a follower's entries share the frame's memory and
  one frame serves four followers. The library's protobuf was not measured against it.

Pebble's `record` package was the other candidate in the starting evidence. We did not try it: the rules above are most
of the code, and would have been needed on top of it.

## What a write costs

Fifteen writers in one process, each writing 48 KiB and syncing every 6 ms, on ext4. The 32-core machine was shared
(load average 80 to 120), so the waits were mostly noise. CPU for each write in µs, two runs:

| | 16 KiB | 48 KiB |
|---|---|---|
| the loop alone, sleeping | 29, 30 | 41, 28 |
| append and `fdatasync` (kept) | 231, 263 | 295, 275 |
| overwrite a used file and `fdatasync` | 185, 214 | 208, 195 |
| append with `O_DIRECT` and `O_DSYNC` | 243, 264 | 317, 282 |
| the same after `fallocate` | 192, 312 | 258, 258 |
| overwrite with `O_DIRECT` and `O_DSYNC` | 156, 294 | 217, 212 |

We expected direct I/O to win, and it gains nothing. Reusing old segments would save about 80 µs a write, or 1 µs a
payment at the peak, and only once the log is full; it was not built. The cost is nearly all for each write and not for
each byte, so the lever is how often leaders propose.

## Limit

This has since been narrowed, and damage before the last record no longer costs the identity; see [damage](damage.md).

Damage to the very last record looks like a torn tail, even if that record had been acknowledged. It counts as a disk
rolled back without a trace, which [the restart rules](restart-rules.md) cover.

## The place in the checksum

At first a record's place was the checksum's starting value. `FuzzSegment` then forged a valid header in two seconds, which should take
2³² tries. A CRC folds its starting value into the first four bytes, so a record moved to another segment passed once its version byte was
changed to match, and was taken for a newer format instead of for damage. Segments 64 apart also shared a starting value. We first thought
that the test should accept the error; it was right. The place is now checksummed as sixteen bytes before the header.
