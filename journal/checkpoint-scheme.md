# Saving the coin set

2027-01-04, from 062a910 to ce3d5ed. Current.

**Problem.** A snapshot of 3.2 GB may neither stall payments nor double memory, and the disk may hold only 1.5 times
the set plus a bounded log. Two whole snapshots side by side, while one replaces the other, already break that.

## Two schemes

- **Whole** (added in 088ca03, removed in fbf6280): copy the set at one log position and write the copy.
- **Rolling** (kept): journal every change, and mix into the journal an image of one part at a time, in turn, paced
  by the changes. A blob is dropped once every part has a newer image. Nothing is frozen: a save only hands over the
  journal's buffers.

With 50 million coins, on a shared 32-core virtual machine, with writes counted and discarded:

| | longest pause | resident bytes a coin | most disk, over the set |
|---|---|---|---|
| whole | 4,214 ms | 69.2 | 2.00 |
| rolling | 12 and 29 ms in two runs (a batch of 250 swaps) | 38.2 | 1.66, of which 0.34 is the 512 MiB allowance |

A copy-on-write snapshot would remove the pause and most of the memory, but not the second copy on disk, so we did not
build one. Rolling has two more gains: the log can be cut every few seconds, and a peer that holds most of the blobs
fetches only the rest.

Its price is bytes written. With a set of S bytes, a round of images spans J = 0.4 S + allowance bytes of changes, so
a swap writes 38 (1 + S/J) bytes: 96 measured at 50 million coins, and 133 in the limit. A whole snapshot at the same
interval would write 38 fewer, because Raft's log would serve as its journal.

## A removal takes five bytes

We set out to journal 16 bytes of a removed hash and let the last writer win. But if a replay skips the changes that
precede a part's image, it passes through exactly the states that the part had, and a removal need only give a part and
a position. A swap then takes 38 bytes instead of 50, no two hashes can be confused, and replay needs no index until the
end. The cost is that positions are part of the format: how gaps are refilled cannot change without a new version.
The digest in the head would catch a slip.

## Pacing

Imaging only when the disk is over its bound looks simpler, but an image frees no more than it adds, so it would come
in bursts of a whole round. Images are instead paced by the larger of additions and removals. Journal bytes alone would
not do: a removal writes 5 bytes and leaves 32 stale. Each save also counts for 1/1,024 of a round, which bounds the
files when traffic is light. `TestDiskStaysBoundedAsTheSetGrowsChurnsAndShrinks` checks the bound at every save.

## Restart

`go test ./internal/shard/coinset -run - -bench Open -benchtime 1x -coins 100000000`, with a full round of journal, two
processors and the files in memory. A cold start must also read about 5 GB from its disk.

| | create | open | most resident, bytes a coin |
|---|---|---|---|
| one change at a time | 30.6 s | 27.4 s | 37.95 |
| changes prefetched in batches of 64 (2870431) | 24.1 s | 10.7 s | 37.93 |

We had guessed that building the index would dominate and need several cores. The profile showed cache misses in the
replay instead, and one goroutine is now enough.
