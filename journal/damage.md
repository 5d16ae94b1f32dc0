# Damage and wrong states

2027-01-04 and 05, from e2bb8bd on. Current, as its later parts amend the earlier ones. Each part's heading says what it replaces.

## Damage, wrong states, and the pace of fetching

2027-01-04, from e2bb8bd to 7e2c059. Partly replaced by [keeping a verdict](#keeping-a-verdict-and-copying-only-confirmed-states), on wrong states, and by [choosing a source](choosing-a-source.md).

**Problem.** The first version had one answer to any trouble with its disk: take a new identity and start from nothing.
That is safe for two sites at a time. Trials showed three ways in which it destroyed good data or stopped for good:

- Three sites that each lacked a different old file, or each had one passing read error, all gave up their identities.
- A replica with wrong memory served its checkpoint to two others. The three then outvoted the two sound replicas,
  which erased themselves. A coin was lost in 22 of 40 seeds.
- The log cut off a newer release's records, and a zeroed page of 28 records, as torn tails.

Files were also fetched in three ways, each with its own retries, at a fixed 60 MiB/s whatever else used the link.

### What damage costs

We asked what a replica must know in order to vote: its identity, its term, its vote, and where its log ends. All else is
committed, so a peer's copy is as good as its own. Alagappan and others make the same point in "Protocol-Aware Recovery
for Consensus-Based Storage" (FAST 2018). Every record of our log already held all of those promises.

So the log now simply begins after its last damage, and the replica needs a checkpoint that reaches that far: from its own
memory if it is running, and otherwise from a peer. That removed the rules by which a leader with a damaged log handed
over and rebuilt itself. The manifest is written twice in one file, which costs no further sync. What is left is a replica
that cannot read the end of its log or either copy of its manifest. It waits, and is the only one to take a new identity.

We reasoned about these, and built none of them:

- **Fetching just the damaged entries**, as that paper does. It would also mend uncommitted entries, and holes at all
  three running sites. But it needs a protocol of its own, and the fetching of checkpoints was already there.
- **Cutting the log at the damage and treating the disk as old.** Three passing errors would then bar three voters.
- **Writing a new checkpoint from memory when one of its files is damaged.** A shard would need room for two.

### Telling a torn tail from a lost one

A tail of zeros can be one torn write or many lost ones. Two things now tell them apart. If the first bad record's header
is sound and the file goes on beyond that record, the record had been synced. And after each sync the log writes its
length to a small file, `log-end`, without syncing that. The first rule alone misses damage that begins in a header, which
with small records is about half of all cases. Syncing the mark would close the gap that
[the guarantees](../docs/guarantees.md#a-disk-that-goes-back-in-time) describe, for a second sync in every commit. Starting each
record on a page of its own would not, since a lost page would then always look like a torn write.

After a failed fsync, Linux keeps the lost pages in its cache as clean. Our first idea was to write the last record again
at each start, but a power cut during that write could tear a record that had been acknowledged. Instead the process cuts
the record off before it stops, and a new process drops the log from the cache before it reads it. No test covers that
second step, since it needs a failing device.

### Wrong states

Refusing to serve while in dispute is not enough, because a state can be copied in the second before the next comparison.
Serving only checkpoints that a second replica has vouched for would stop a group in which two of the three running
replicas need one. So the comparison counts origins instead of replicas: a copy shares its source's origin until it has
agreed with a state of another origin. Two sound replicas then outvote one wrong one and both its copies.

### The pace

The obvious signal is the round trip of the pieces themselves. But on a lossy path that is mostly the wait in TCP's own
send buffer, which harms nobody. So the fetcher sends a small probe every 25 ms the way that heartbeats go, and aims for
10 ms of queueing, or 150 ms if a majority waits for it.

Simulated, with a 50 ms round trip and a 50 ms buffer (`TestFetchingTakesOnlyWhatLiveTrafficLeaves`). Each cell is the
share of the spare capacity that was used, and the median and 99th percentile of what live traffic waited, in ms.

| link, share that is live, groups that fetch | start at 2 MiB/s, cut by a quarter | start at 0.5 MiB/s, cut by up to half (kept) |
|---|---|---|
| 12 MB/s, 66%, one | 93%, 5, 34 | 81%, 2, 32 |
| 12 MB/s, 66%, six | 88%, 15, **489** | 80%, 4, 32 |
| 120 MB/s, 20%, one | 90%, 2, 38 | 86%, 1, 34 |
| 120 MB/s, 66%, six | 94%, 5, 32 | 82%, 1, 31 |
| 40 MB/s, 50%, six, starting 2 s apart | 93%, 4, 50 | 79%, 1, 35 |

Our first guess forgot that six groups start at once. When a majority waits, two groups used all of a 40 MB/s link, and live
traffic waited 52 ms, the whole buffer.

Three runs with real processes on a shared machine, with `bench --local --wan lossy --fault wipe` at 3,000 payments a
second. One shard of 1.6 GB was fetched in 26.8 s, and the site was whole 36 s after it started; no payment took over
0.81 s. Once the transport had learnt to yield too, and on a busier machine, the same took 29.1 s, 42 s and 0.82 s.
At those rates 5 GB would take about 90 s, which is arithmetic. Two shards of 320 MB took 7.1 s side by side, most of it
while the rate was rising. Nothing was measured on separate machines, with real 1,500-byte packets, or at the peak load.

### Limits

- A replica that cannot be spared needs room for two checkpoints, and stops if its disk fills.
- If the only three sites that run all have holes in their logs after their checkpoints, none can serve the others.
- A source whose own loop is slow looks like a queue, and is kept, at as little as 128 KiB/s.
- A file that is half fetched at a restart is fetched again from its start.

## Keeping a verdict, and copying only confirmed states

2027-01-05, after cf77e12. Current. It replaces what [damage, wrong states, and the pace of fetching](#damage-wrong-states-and-the-pace-of-fetching) says of forgetting a verdict.

### The problem

An outvoted replica forgot the verdict when it restarted, or when its digest next agreed with a peer's. It then served its checkpoint
again. In the outside trials one wrong state reached all five sites in 22 of 1,000 seeds of `TestOneWrongStateNeverReplacesAllTheRightOnes`.

Outcomes now need two witnesses, which raises a second problem. If two sites return and both copy the third, there are three
replicas and one state. Counting them as three is wrong, and counting them as one stops payments with three sound sites up.

### What we considered

| option | why it was or was not taken |
|---|---|
| A copy is a witness once it agrees with a state of another origin. | Safe, but the case above then waits for a fourth site. |
| The same, but copies count when no other origin can be reached. | That gives up the rule exactly when it matters. |
| Mark a checkpoint as confirmed afterwards, when a later comparison agrees. | The newest checkpoint is unconfirmed for up to a second. With a checkpoint every three seconds, a third of such failures would stop payments (reasoned, not measured). |
| Keep the last confirmed checkpoint beside the newest. | It needs a second list of files to scrub, repair and sweep. |
| **Write a checkpoint's files, and name them in the manifest only once a later comparison agrees.** | Taken. The one checkpoint is always confirmed, and the log is up to a second longer. |

A checkpoint does not wait if the present one is damaged or incomplete, if the majority needs a peer that needs a newer one, or if eight comparisons have failed
to confirm it. The older rule, which counts origins and not replicas, covers those. If all five replicas are copies of one state, that
state stands, since otherwise replacing two lost sites would never end the wait.

`TestOneWrongStateNeverReplacesAllTheRightOnes` passes 400 of 400 seeds. If the wrong replica's checkpoint is made not to wait, 1 of 400 fails:
the right replicas fall behind and copy it, one after another, before any comparison can commit. So while nothing commits, a replica prefers a source that
need not save a checkpoint for it.

An outvoted replica keeps its confirmed checkpoint until it has a peer's ([bug 95](bugs/95-three-faulty-copies.md)). If none of the five has a state to give, it loads that
checkpoint again, so that a bug which condemns all five does not stop the group for good.

An outvoted replica may win an election, because it may be the only one with the newest log, and only a leader can bring a replica up from far
behind. Its machine is not told to lead, and it hands over as soon as a follower keeps up.

### Wrong guesses

- We first let a comparison at the checkpoint's own index confirm it. Memory can go wrong between the two with no entry in between, and
  `TestCopiesOfAWrongStateDoNotOutvoteTheRightOne` then had two copies outvote a right replica.
- A verdict cannot be final at once. Opinions arrive one by one, so when two replicas go wrong alike, each of the three right ones may hear
  those two first. A verdict is therefore lifted if as many origins turn out to be on the replica's side.
- We first let any peer's request force a checkpoint. In simulator seed 15085 a site with a damaged log thus cost the one up-to-date replica its
  confirmed checkpoint, and two sound sites then copied the unconfirmed one. A request now waits unless fewer than two peers can do without it, or for 30 s.
- We did not let a checkpoint wait if the present one was unconfirmed too. Where checkpoints come faster than a comparison takes, none was ever confirmed again.
- We had a replica ask for a comparison whenever a checkpoint was waiting. A replica that is catching up then made an idle group log entries for nothing.

## The rules in full

[The guarantees](../docs/guarantees.md#damage-to-a-disk) give what follows from these for an operator.

A replica keeps a log, a *checkpoint* of its state, and a small *manifest* that names the checkpoint. It does not remove or overwrite what may be the last good copy of anything.

| what a replica cannot read | what it does | what it needs |
|---|---|---|
| a file of its checkpoint | It fetches that file, or else a peer's whole checkpoint. | One peer must have the file, or a good checkpoint from which the replica's own log follows on. |
| committed entries in its log | It saves a checkpoint from memory. After a restart, it fetches a peer's instead, or else the entries themselves. | After a restart, one peer must have applied those entries, or some log must have each. |
| one of the manifest's two copies | It writes both again. | Nothing. |
| what it has promised: both copies of the manifest, the last record of its log, or entries that it does not know to be committed | It takes no part in the group, and keeps trying to read them. Once the group can do without it, it starts afresh. | The error must go away, or three other replicas must be voting under a leader, each with a complete checkpoint that nobody disputes. |
| anything in an unknown format | It stops, and leaves the data as it is. | The release that wrote the data. |

Only the damage in the fourth row costs a replica its vote. If it is permanent at three sites of one group, the group
stays stopped, because a confirmed payment may have been saved at just those three.

- A file that the device fails to open counts as unreadable, and so does a file of another replica's log.
- A running replica reads its checkpoint through in the background, and its manifest and recent log every minute.
- Within three seconds it writes a manifest again that has been removed. In the same time it stops if the log that it is writing has been removed, or a backup has been copied over it.
- A file whose inode is corrupt is unreadable too, and its successor gets the suffix `.2`. Repair the file system when you can, and leave the notes that end in `.corrupt` where they are.

A copy shows whether it was made with `cp`, `rsync` or `tar`, in place or not, and even if it lacks only one entry or brings its anchor along. That is because two small files, the *marks*, are renamed at every write,
and their names hold their own inode numbers and times of birth. The names also say how far the log was synced, so damage to its end is not taken for an interrupted write.
The loss of one mark does no harm, but if both are removed the next write fails.

## Details from the manual

These were moved here when [the manual was shortened](a-shorter-manual.md), and describe a4a3336f.

A replica that finds a damaged file [fetches the file again](../docs/guarantees.md), or else a peer's whole saved state, and keeps its
vote. While fewer than three other sites are healthy, it needs room for both that state and its own.

If every running replica is outvoted, empty none of them. Bring back or replace the other sites. Once three answer, they go back to the last checkpoints that a peer confirmed.
