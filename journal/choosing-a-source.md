# Choosing a source, and catching up at the speed of the link

2027-01-05, after ab4950f. Current. It replaces what [checkpoint-transfer.md](checkpoint-transfer.md) says of choosing a source.

## The problem

A source was kept for as long as it sent anything, so a group could wait for a checkpoint over a thin link while two fast ones were idle
(finding 40). A follower that the majority needed pulled 8 MiB, waited for all of it, and only then asked again, and two such followers shared
one source (finding 37). Checkpoints, single files and the log each had their own rule for choosing.

## What we chose

`directory.Sources` ranks the peers, and `source.Chooser` keeps or changes the source, for all three. It measures the source's speed, hopes
that an untried peer is fast, and changes if the other is four times as fast and would end the work in half the time, counting the work that is lost.

We considered two other ways, and built neither. A queue on the path to the source shows that its link is the bottleneck, but that is also true of
a fast link that is full. Fetching from all peers at once does not work for a checkpoint, because replicas share few of its files.

A follower that the majority needs asks again as soon as an answer begins to arrive. If two are needed, the second begins with the leader.

All figures are from the simulated world, with one seed each. The time runs until the group commits again, or in the last two rows until the follower has caught up.

| scene | before | after |
|---|---|---|
| a checkpoint of 16 MB, and the first source sends 100 KB/s | 68 s | 5.7 s, against 3.2 s with no thin link |
| two sites return and lack 200 MB of log, over links of 50 MB/s | not measured | 4.1 s |
| the same, with both pulling from one peer, under the old rules for leaders | | 13.3 s |
| the same, from two peers, under the old rules for leaders | | 7.2 s |
| two sites return and lack a checkpoint of 64 MB, over links of 20 MB/s | not measured | 4.2 s |
| 100 MB of log, and the source's link falls to 2.5 MB/s; the follower is needed | not measured | 7.5 s |
| the same, and it is not needed | not measured | 5.5 s |

The scripts `thin-source` and `empty-file` passed on real processes, one run each.

## What failed on the way

- A replica that has just started has heard nobody, and so takes itself to be needed. The 8 MiB that it then pulled were charged to its
  paced rate, and it pulled nothing for 25 s. That was so before this change too. Bytes are now charged only if the pull was paced.
- A source that died in the middle of a pull cost 500 ms, and a test passed only because the old order happened to begin elsewhere. A
  pull now also goes to the next source after three missed heartbeats.
- A failure was at first remembered until all peers had failed, so one stall of a fast source left the work to a thin one for good. A review
  found that. A source under a sixteenth of the hoped speed is now left for such a peer again, at doubling intervals, while little work is at stake.

## What is left

Speeds are learned only by fetching. So over links that are all much slower than `transfer_bytes_per_second`, a long transfer tries each peer for 1.5 s first.
If the best of them is under a sixteenth of that rate and another is far worse, second chances can add about a quarter to the time.
A checkpoint is fetched from one peer, at the speed of one link.
