# Fetching from a peer, and choosing which

2027-01-04 and 05, from c6d965c on. Current, as its later parts amend the earlier ones. Each part's heading says what it replaces.

## Fetching a checkpoint

2027-01-04, from c6d965c to e2bb8bd. Partly replaced by [damage and wrong states](damage.md) and by [choosing a source](#choosing-a-source-and-catching-up-at-the-speed-of-the-link).

**Problem.** A checkpoint may be thousands of blobs and 5 GB, on a disk with room for one and a half. Its source makes
a new one every few seconds, so the one that a transfer begins with is gone long before it ends.

### As first built

[Damage and wrong states](damage.md) says what has changed since: when a checkpoint is dropped, what damage costs, and the rate.

- The receiver does everything; the source only answers, and pins nothing but the head of its last offer. Pinning a
  whole checkpoint would break the source's own bound on disk.
- The receiver first drops its checkpoint, but keeps its identity and its log, so it can still vote. It does so only if
  its log lacks an entry that the leader's has already compacted. Then it is not the newest of any majority, and is
  never needed as a leader.
- Blobs come newest first, sixteen pieces of 512 KiB at a time, at up to 60 MiB/s. When one is gone, the next round takes
  the source's newer checkpoint and fetches only what that adds. Rounds go on while they take over 5 s and keep getting
  shorter, so that the leader's log still reaches the checkpoint once it is loaded.
- The source is a follower where possible, and is written in the manifest, so that a restart carries on with it.
- A blob is checked as a whole on arrival. If it fails, the source is told, checks its own copy, and replaces it from
  a peer. If no peer has it, the source rebuilds itself, but only once three others can do without it.
- Installing is reopening: the manifest is replaced, and the replica starts from its disk as it would after a crash.
  The library's snapshot messages are not used. They need the receiver to be listed in the snapshot's members, and a new
  identity is not.

### Measured

One run with real processes on a shared machine (load average about 140), over the shaped reference network, at 10,000
payments a second. A shard replica with 20 million coins (614 MiB) was killed and wiped. It fetched the checkpoint in
11.3 s, loaded it and caught up in 2.2 s, and was a voter 14.1 s after it started. The run's p99 was 221 ms and its
longest wait 337 ms. Nothing larger, and nothing at the peak rate, was measured here.

### What went wrong

- A pull from the leader's disk stopped where the leader's memory began. By the time it arrived that point had moved, so
  the follower trailed by the length of the tail for ever, and was never made a voter. 60 of 600 random seeds hung on it.
- The library refuses a frame of entries that leaves a gap. With 10% loss and reordering, a follower gained a frame or
  two each round trip and never caught up. Early frames are now kept until the gap fills.

### Limits

A blob that is half fetched at a restart is fetched again from its start. If loading a checkpoint takes longer than the
leader's log lasts (about 70 s at the peak), the replica fetches again and never gets ahead; the remedy is a larger log.

## Choosing a source, and catching up at the speed of the link

2027-01-05, after ab4950f. Current. It replaces what [fetching a checkpoint](#fetching-a-checkpoint) says of choosing a source.

### The problem

A source was kept for as long as it sent anything, so a group could wait for a checkpoint over a thin link while two fast ones were idle
(finding 40). A follower that the majority needed pulled 8 MiB, waited for all of it, and only then asked again, and two such followers shared
one source (finding 37). Checkpoints, single files and the log each had their own rule for choosing.

### What we chose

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

### What failed on the way

- A replica that has just started has heard nobody, and so takes itself to be needed. The 8 MiB that it then pulled were charged to its
  paced rate, and it pulled nothing for 25 s. That was so before this change too. Bytes are now charged only if the pull was paced.
- A source that died in the middle of a pull cost 500 ms, and a test passed only because the old order happened to begin elsewhere. A
  pull now also goes to the next source after three missed heartbeats.
- A failure was at first remembered until all peers had failed, so one stall of a fast source left the work to a thin one for good. A review
  found that. A source under a sixteenth of the hoped speed is now left for such a peer again, at doubling intervals, while little work is at stake.

### What is left

Speeds are learned only by fetching. So over links that are all much slower than `transfer_bytes_per_second`, a long transfer tries each peer for 1.5 s first.
If the best of them is under a sixteenth of that rate and another is far worse, second chances can add about a quarter to the time.
A checkpoint is fetched from one peer, at the speed of one link.
