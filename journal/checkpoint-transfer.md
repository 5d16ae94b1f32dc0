# Fetching a checkpoint

2027-01-04, from c6d965c to e2bb8bd. Partly replaced by [damage and wrong states](damage.md) and by [choosing a source](choosing-a-source.md).

**Problem.** A checkpoint may be thousands of blobs and 5 GB, on a disk with room for one and a half. Its source makes
a new one every few seconds, so the one that a transfer begins with is gone long before it ends.

## As first built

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

## Measured

One run with real processes on a shared machine (load average about 140), over the shaped reference network, at 10,000
payments a second. A shard replica with 20 million coins (614 MiB) was killed and wiped. It fetched the checkpoint in
11.3 s, loaded it and caught up in 2.2 s, and was a voter 14.1 s after it started. The run's p99 was 221 ms and its
longest wait 337 ms. Nothing larger, and nothing at the peak rate, was measured here.

## What went wrong

- A pull from the leader's disk stopped where the leader's memory began. By the time it arrived that point had moved, so
  the follower trailed by the length of the tail for ever, and was never made a voter. 60 of 600 random seeds hung on it.
- The library refuses a frame of entries that leaves a gap. With 10% loss and reordering, a follower gained a frame or
  two each round trip and never caught up. Early frames are now kept until the gap fills.

## Limits

A blob that is half fetched at a restart is fetched again from its start. If loading a checkpoint takes longer than the
leader's log lasts (about 70 s at the peak), the replica fetches again and never gets ahead; the remedy is a larger log.
