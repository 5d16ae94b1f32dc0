# Restarts, on disks that may forget

2027-01-04, from c6d965c to 523b793. **Superseded by [anchors](anchors.md)** on 2027-01-08. The poll, its fence term and its pieces are gone, and a start is no longer always a recovery. Pulling, the nonce, the marks and the bars remain.

**Problem.** Raft assumes that a disk keeps what it has synced. Ours may come back empty, damaged, restored from a
backup or rolled back, and the library cannot be told to send a follower entries without counting its answers.

## As built

- **Every start is a recovery**, also a founder's first and a new identity's, so there is one path. A recovering
  replica sends no acknowledgement. It *pulls* entries from the leader, outside the library's record of progress, and
  commits only what it has itself matched with the leader's log (trap 13). The same pull serves followers that are
  behind the leader's memory, so nothing reads the disk on the loop.
- **The nonce.** The leader proposes it on seeing the replica's pulse. With that replica silent, a commit takes three
  other voters by itself. We rejected making the replica a learner meanwhile: two at once would leave three voters,
  and a majority of two.
- **The poll** is the peers' latest pulses. Each echoes a recent pulse of ours, so its age is known, and it leaves the
  poll after 2 s (trap 14). The poll is complete when all four have answered, or two have kept answering for 2 s. It is
  judged at the pre-vote, since by the vote the candidate's own term is in it.
- **Bars.** A copied directory, or one that a peer has seen further along, may not poll. The bar is written to the
  manifest, so that restarting does not lift it; recovering by nonce does.
- **A new identity** is added as a learner and swapped in by joint consensus. So is an old one whose disk turns up
  after it was replaced: the nonce makes that as safe as any restart.

In the simulated reference network a restarted follower votes again after 0.19 s. A new group has a leader after
0.43 s. With two sites dead and a third restarting, entries commit again after 2.3 to 2.4 s, and after 2.5 s when all
five lose power and three return; nearly all of that is the poll's wait.

## Where the design fell short

1. **An answer to a poll was not a promise.** c acknowledges an entry to leader a and is rolled back. a is paused, and
   its copy for b is delayed. b answers c's poll without the entry, then gets it and acknowledges it, while c, d and e
   elect a log that lacks it. a wakes and commits it on a, b and c. Now the poller first raises its term, and goes by
   the poll only when all who answer have reached that term. `TestAPollsAnswerIsAPromise` loses the entry without this.
   For the same reason an answer gives the log in memory, not only its durable part.
2. **Not every answer belongs in a poll.** A learner, a barred replica or one with a stuck disk may hold the newest log
   and be unable to stand, and nobody would ever be elected. They are left out.
3. **A commit index can be worth an fsync.** A group that lost power just after a swap forgot that it was complete, and
   waited for a majority of the old members. That one is now synced, and while there is no leader any peer's word on
   the commit index is taken.
4. **The newest log may never get to stand.** Its replica can keep restarting, and so hold up each poll without
   finishing its own. Leaving it out of the poll would risk the entries that only it remembers, so we did not build
   that. Instead, while it cannot stand, it sends those who poll the entries that they lack. They only append them,
   and acknowledge nothing; the poll's rules are as they were. In `TestTheNewestLogKeepsRestarting` nobody is elected
   without this.

## Evidence

Each of these changes, made alone in an overlay, failed at least one story: a torn tail taken for damage; an empty disk
keeping its identity; acknowledging while recovering; trusting the leader's commit index; a poll that ignores logs,
never expires, does not wait, or does not raise the term; no bar for a copy; no bar for a witness; no word of commits
from peers; no lease against pre-votes. At first three stories missed the change that they were written for, and were
tightened.

`go test ./internal/replica -run Random -seeds 10000` passes. It crashes, pauses, cuts, wipes, restores, rolls back and
corrupts replicas of a toy machine. It found three failures to recover (see [bugs](bugs.md)), and no lost entry.

## Limits

- Three faulty sites at once, one of them rolled back without a trace, can lose an entry. A site that is silent for
  the whole of a poll counts as faulty, and so does one that restarts during it: it is out of the poll for a round trip.
- If three or more of a group's directories are copies, as after restoring a whole cluster or moving it to another
  file system, it never starts. There is no operator's command to vouch for them.
- The newest log is passed on only to a replica whose own log is a prefix of it, and reaches its last checkpoint. If no
  steady replica's does, one that keeps restarting still holds up elections, until it stays up or down for 2 s.
- Peers remember one another's progress only in memory.

## Second version

Trials of the above found that it could stop for good beside a half-cut site, and lose an entry with only two faulty
sites ([the bugs](bugs.md)). The rules now live in `internal/replica/rejoin`, and changed in four ways.

- **A poll begins when nothing commits,** and not only when too few peers are heard.
- **Every peer's answer counts,** also a learner's, a copy's and one with a hung disk. Leaving those out was the wrong
  cure for point 2 above. Instead all replicas pass their logs on during a poll, and a newer log may replace entries that
  conflict with it. A peer that neither wins nor delivers its log in three seconds counted as faulty, until [bug 102](bugs/102-poll-gives-up-on-a-sound-holder.md) ended that limit.
- **What any peer has said was committed is never passed over.** This is stricter than before and costs no progress,
  since one of any three replicas with their data holds every committed entry.
- **The poll keeps its own answers,** and a heartbeat from an earlier life cannot displace the present one's.

We looked for a way to detect a block-level clone, and there is none: see [the guarantees](../docs/guarantees.md).
