# A review of the protocol, by someone who wrote none of it

2027-01-04, from 4511907 to 355905e. Current, as a record of one review.

## The problem

Between `d15d0f1` and `e83c4a1` several people changed, at the same time, six things that carry a promise: the poll and
the passing on of logs, early commits and followers' answers, the Admit without hashes, ranks and reservations, the
defences against forgery, and the handling of damaged disks. Each change was tested by its author. This review read them
together, looking for a schedule of promised faults that loses a confirmed payment, spends a coin twice, gives two final
answers, unbalances an audit or stops a group for good. Moving ranges and the cluster's map were left out.

It is a reading with tests for its suspicions, and no proof. "Held" below means that we found no such schedule.

## What broke

Each has a test that failed before its fix, a planted bug, and a row in [the bugs](bugs.md).

1. **A log could not always be passed on during a poll.** If a peer's last entry conflicted with ours, we offered it one
   chunk from its commit index. If the logs parted beyond that chunk, the offer changed nothing, and was repeated for ever.
   Under load, the entries that are not yet known to be committed can fill several chunks. After three seconds the poll took
   the holder for faulty, though it might only be loading its state. With one holder dead and another rolled back, a
   confirmed payment could then be lost. The test shows the offer that never arrives; the loss is argued, and was not run.
   Offers now reach to the end of the peer's log.
2. **A late heartbeat could age an answer.** After a second of silence, a peer's old heartbeat replaced its newer answer,
   which left the poll up to a second early. The poll now keeps the newest.
3. **Compaction could remove the last good copy.** A read error makes the log forget all entries up to it, and segments
   with no remembered entry were removed whatever the checkpoint covered. So an error that passed, during a save, destroyed
   sound entries. Nothing is now compacted while the log begins after the checkpoint.
4. **A forged log could count a mint twice.** A retry's Admit does not look for an earlier outcome, and only the leader
   compared a copy's expiry. A thief posing as the leader could therefore raise the supply that audits expect, without the
   issuer. Every replica now counts an order only if it has no outcome yet, whatever led to the decision.
5. **A running replica could forget a promise and keep its vote.** To fetch a checkpoint it opens its log again, without
   restarting. If its last record and the note of its last sync were both damaged, it cut that record off as torn, and went on
   as if it had never acknowledged it. The rules for disks that forget applied only to a restart. A log that comes back with
   less than it had now begins a new life, which has to recover like any other.

## Does promise 5 still keep the brief?

The brief says that any in-doubt payment is resolved within 30 seconds of a majority's return. Since the Admit lost its
hashes, a first attempt that a failover strands may be undone and withdrawn, with no outcome. We judge that the promise is kept.

- Its coins are free at once, and it can be sent again at once. Locked coins are what the brief means by doubt.
- If every shard had voted yes, it is confirmed, copy or no copy. So the successor never undoes what anyone could have been told.
- What a client can see was always possible: a payment whose Admit was lost reads as undecided until it is sent again or expires.
- A final rejection would be worse, since it would refuse a valid payment for a fault of ours.

One sentence was untrue, and is corrected. A client that only *asks* gets no final answer before the expiry; it has to *send*.

## What held, and why

| attack | why it fails |
|---|---|
| An early commit counts an acknowledgement from a disk that is then rolled back | The leader would count the same one. The other two holders acknowledged before they reached a poll's term, so their answers include the entry. |
| A recovering replica helps to commit its own nonce, by an early commit | It neither sends nor records an acknowledgement, and those of its earlier life are all below the nonce. |
| An early commit uses voters that have changed | Nothing is counted in a joint configuration, or past a change that is not yet applied. |
| An offered log replaces an entry that a later leader committed indirectly | That commit puts an entry of the later term on three disks, and they take no log that ends in an earlier term. |
| An offer is taken after a reopening has forgotten what was matched | Only entries of older terms can go, and no leader commits by counting those. At worst the leader steps down. |
| A follower serves a pull with entries of an old term | It serves only what it has matched with this term's leader, or knows to be committed. |
| A follower confirms an attempt that the leader then withdraws | Withdrawal needs a vote other than yes, and a shard gives one answer to a batch, "never" included. |
| A late copy of a confirmed payment is confirmed again by a follower | Its Admit refuses it, and the follower reads that from its own ledger. |
| "Expired" is said of a payment that a successor revives | It is said only of a payment that is not admitted at a committed time past its expiry. No later Admit accepts that one. |
| An inquiry overtakes its Prepare in the shard leader's queue | Whichever comes first is logged first, and the other is shortened to a repeat. |
| A real successor's horizon is taken for a forgery | The leader acts on that only once a later entry of its own commits, which no deposed leader's can. |
| A mint that a follower confirmed is missing from an audit | Its votes came before the marker, and the supply waits for its decision. A retry that begins later is outside the cut. |
| A reservation outlives its payment | Every way for a share to end cancels it, a horizon too. A reservation only ever turns a vote into Busy. |
| Steering gives a payment two homes, or crowds the outcome files | The id fixes the site and the tag, and the files are sorted by bytes that steering leaves alone. |
| A replica with a damaged log votes for a log that lacks an entry | It still knows where its log ends. If it has lost entries that it does not know to be committed, it takes no part. |
| A replica skips a change of members in the entries that it lost | It cannot stand or apply until it has a checkpoint from beyond them, which lists the members. |

## Noticed, and left

- A poll refuses a candidate whose log ends before a position known to be committed. A stale log that ends in a later term
  passes that test, as in figure 8 of the Raft paper. The holders' own answers still bar it, so this takes three faulty sites.
- A recovering replica believes a heartbeat's commit position for the rest of its life. A forged one can keep it from voting in
  polls until it restarts. A replica's credential can already stop its group, as [the guarantees](../docs/guarantees.md) say.
- A replica that fetches a checkpoint believes its source about the supply, as about everything else in it.

## Ten planted bugs

The reviewer chose them from the code alone, and tried them against the tests as they were at `e83c4a1`, with
`kestrel-lab planted NAME --survey 60`. Two slow stories were left out of that survey: `TestADivergedReplicaIsNoSource` and
`TestNoReplicasFrameWithAnExtremeNumberStopsItsGroup`. We read the report of each failing seed, and it names the planted fault's harm.

| bug | first seed | story or unit test | test added |
|---|---|---|---|
| `recovering-heartbeat-acknowledges` | none | `TestTrap13CatchingUpIsNotAcknowledging` | |
| `horizon-leaves-reservations` | none | the shard's model, and two stories | |
| `commit-learnt-by-index-alone` | 4 | `TestRandomFaults` | `TestAPeersCommitIsTakenOnlyForTheSameEntry` |
| `poll-recovers-before-the-log` | 5 | one, about something else | `TestAPollEndsRecoveryOnlyWithTheLeadersLogOnDisk` |
| `acks-outlive-their-term` | 5 | none | `TestTrap15AcknowledgementsEndWithTheirTerm` |
| `lost-entries-count-as-applied` | 4 | none | `TestOnlyCommittedEntriesMayBeLostFromTheLog` |
| `follower-mixes-up-shards` | 16 | none | `TestFollowerCreditsVotesToTheirOwnShardsAttempts` |
| `poll-clock-never-restarts` | **none** | **none** | `TestAPeerThatIsAheadAgainHasTimeToDeliverAgain` |
| `restored-payment-holds-no-bucket` | **none** | **none** | `TestPaymentBetweenAttemptsKeepsItsBucketOpenThroughACheckpoint` |
| `resolve-moves-the-audit-number-freely` | **none** | **none** | `TestForgedResolveMovesTheAuditNumberByABoundedStep` |

So seven were caught, three of them by the simulator alone, and three were missed. Sixty seeds are few, and more might have
caught some of those. All ten are now in the planted set, each with a test of its own. The three got through for these reasons:

- No test had a peer deliver its log and then get ahead again in the same poll.
- The stories restored a payment between attempts from a checkpoint, or let it expire, but never both while it was still admitted.
- The forged Resolve of the story with extreme numbers names a batch that no shard holds, so its number was never read.

## A slow test

Two other changes met in a test. Heartbeats gained 1,500 bytes of padding, and the story that forges each number of a frame took each
of those bytes for a number. The stories took 351 s on four busy cores. That story now skips the padding, and takes 6.5 s.
