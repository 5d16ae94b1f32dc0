# Audits of billions of coins

2027-01-10. Current, as [the large size](the-large-size.md#audits) amends it.

## The problem

An audit of 800 million coins took 47 to 53 s on fifteen machines, and one of 8 billion had not finished after 100 s on a hundred. The aims are 15 and 60 s, with no replica's loop held for over 2 ms.

- Each coin is read at two sites, as 32 bytes, so those audits move 51 and 512 GB from shards to validators. A validator read a shard at 100 MiB/s at most, even on its own host. Fewer, larger shards would make that worse.
- With 2^14 ranges, one of 8 billion coins has 488,000, or 15.6 MB. The replica sent it in four pieces, searched the whole range for each, and then checked the whole range at once.

## What changed

1. **Large ranges are copied in slices** of 49,000 coins, while payments go on. The table tells the copy of each coin that enters or leaves the stretch which it has passed, and those become additions and subtractions.
   The copy is sorted into the same 256 pieces as before, so no message changed, and a copy can be dropped at any time. A replica keeps eight at most.
2. **24 bytes a coin,** from level 3. The other eight were always cleared before they left the shard.
3. **A replica on the validator's own host is read four times as fast,** unless payments are late.

## What we did not build

- **Pieces by position,** with a cursor for each reader. That saves the sorting, but a repeated request can restart a cursor, and pieces of two cursors do not fit together. It needs a name for each cursor, in three messages.
- **Sums at the shard.** A value's pad comes from the coin key, which a shard must not have.
- **Totals that validators keep between audits.** They would check the changes, and no longer what the shards hold.

Moves, and the rebuilding of a range's index, still take a whole range at once.

## Measured

On [fifteen shared machines](lots-on-machines.md), with a validator on each shard's host, audits of 800 million coins took 28 and 23 s, in one run each. Both came just after an overload, and the hosts took up to two thirds of some machines.
The three changes were not timed apart, and no range there was large enough to be sliced. The simulator slices about half the ranges in half its seeds. The 2 ms are a sum, and have not been measured.

## Details from the manual

The sites take turns to run an audit, every ten minutes unless you set `audit_every_seconds`. A lost site's turns are skipped, so
with two sites lost there can be three intervals between audits.
