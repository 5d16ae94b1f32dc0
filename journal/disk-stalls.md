# Stalls on one disk

2027-01-04, from c9218ae to dd73b2a. Current.

**Problem.** With five sites on one virtual machine, five minutes at 170,000 payments a second had a p99 of 0.7 to 14 s.
Twenty replicas wrote 410 MB/s, and every 35 to 80 s over 30 threads waited for the disk. A machine's first run was the
worst, from about its 17th second.

## The cause

The disk is virtual, with one queue, and holds ext4 without a journal. We gave it plain writes and no Kestrel: four
threads, files of 16 MiB, direct I/O, a sync after each MiB, as fast as it would go. One run of each.

| machine | files | MB/s, as the run went on |
|---|---|---|
| quiet | new, and all kept | 1,500 to 2,000 for 13 GB, **then 340** |
| quiet | 8 GB, overwritten in a ring | 1,200 to 2,400 for all 80 GB |
| shared | new, and all kept | 700 to 900 for 16 GB, **then 260** |
| shared | new, each removed when 6 GB more were written | 520 to 1,000 for all 39 GB |
| shared | 22 GB, overwritten in a ring | 700 to 1,000 for 16 GB, **380** for 13 s, 900 to 1,800 for 28 GB, **400 to 600** for 20 s |

So the disk takes some 15 GB at once, and after that 260 to 400 MB/s. What is removed or overwritten soon does not count.
That is how a write-back cache in the host would behave; we cannot see the host, so that part is inference. It fits the
run. Funding writes 8 GB, and 17 s at 410 MB/s makes 15. The logs kept every byte for 40 s and more, and a run's files
came to 25 GB. And it explains why a short trial of synced appends, and every run of 20 s, found nothing.

A lesser cause showed in the disk's counters. The replicas of a group count the same entries, so all five saved at once,
each a file of 32 MiB in one piece. Every third second the disk took 600 to 750 MB, and the mean wait of a write went from
1 or 2 ms to 6 to 13.

## Where the bytes go

Each site writes about 500 bytes for a payment. The rows are from the sizes of the files after 90 s of `retail` on the
shared machine; the last is the remainder.

| | bytes | lives for |
|---|---|---|
| the coordinator's log | 150 | was 40 s; now a few |
| the shards' logs | 135 | the same |
| the coin set: changes, and as much again of images | 150 | a round of images, some two minutes |
| outcomes, journalled and then sealed | 35 | until sealed; for good |
| the heads of checkpoints | about 20 | one checkpoint |
| part-filled blocks and inodes, at each fsync | about 10 | |

Nearly all of it is hashes, which do not compress. The logs are three fifths, and nobody reads them while all is well.

## What was built

- **The log is long only while a peer needs it** (98884de). At each checkpoint a replica drops what all four peers say
  that they have applied, down to one checkpoint's worth. A peer that is slow, away or not yet heard from holds the log
  back, up to the same 512 MiB as before. Followers do the same, since any may come to lead. The price: a disk restored
  from a backup only seconds old now needs a checkpoint, where the log would have done.
- **A checkpoint's files are synced a MiB at a time** (c6c80b1), so that a sync of the log waits behind no more.
- **Sites save in turn** (931e53c), each a fifth of the interval after the one before.

We measured the three together, and not apart.

## Measured

```
kestrel-lab bench --local --wan reference --workload retail --rate 170000 --duration 5m --coins 50000000 [--lose-sites 2] --json
```

Quiet virtual machines of 32 cores. Waits are in ms. Every audit balanced. The bytes written are as many as before.

| commit | run | the machine's | p50 | p99 | worst second's p99 | longest | over 2 s |
|---|---|---|---|---|---|---|---|
| 00c0bd9, before | five minutes | first | 161 | 5,914 | | 27,793 | 1,050,903 |
| 00c0bd9, before | `--lose-sites 2` | second | 168 | 1,018 | | 5,279 | 112,496 |
| 4f811d8 and the three changes | 150 s | first | 143 | 203 | 262 | 322 | 0 |
| 931e53c | `--lose-sites 2` | first | 178 | **333** | 1,421 | 1,748 | 0 |
| 931e53c | five minutes | second | 162 | 214 | 270 | 320 | 0 |
| c9218ae | five minutes | first | 169 | 232 | 322 | 357 | 0 |
| c9218ae | `--lose-sites 2` | second | 183 | **339** | 1,427 | 1,690 | 0 |

The last four also have longer beats, which add about 20 ms. With two sites lost, a second's p99 was about 220 before the
loss and 310 to 330 after it, when every commit needs all three survivors. The disk was not the reason: a flush took
0.1 ms. In both runs the 12th second after the loss had a p99 of about 680, also with an idle disk; we have not looked into it.

While two sites are away the others' logs are long again, but twelve replicas write only 240 MB/s. With one site away
sixteen would write 320, about what this disk sustains. We have not run that.

## What was not built

- *Writing less.* By arithmetic, four times the allowance for the coin set's journal would save a tenth, for more disk
  and a slower restart, and would leave 370 MB/s. The coordinator's log could do without hashes only under another
  commit protocol.
- *Overwriting old segments.* The ring of 22 GB was slowed too, so this helps only once the log is short, and then
  removing files does as well. It would also put stale records behind the end of the log, where now any byte is a torn write.
- *Direct I/O.* The trials above used it, and were slowed all the same.

## Wrong guesses

We had blamed trimming, and then the host's first touch of memory. Trimming may even help, since it tells the host which
bytes it need not write. We had also ruled out the volume of writes, on a trial too short to fill the cache.
