# What five sites cannot prevent

2027-01-05. **The arguments on a clone and on a disk that goes back are superseded by [anchors](anchors.md).** They assume that a node knows only what is on its disk, and that three sites must go on after any restart.
An anchor is knowledge from outside the disk, and where there is none the group now waits. The arguments on a replica that lies, and on three copied directories, stand.

The third outside trials argued that three kinds of harm cannot be prevented by any design that has five sites and goes on when any two vanish.
A second reader, who wrote neither those arguments nor the replicas, checked each. All three hold, under the assumptions that this page names.
They are reasoned, and not proved by machine.

Each argument finds two runs that look the same to every node that is left. In one the nodes must go on, and in the other going on does harm.
All of them assume that **a node knows only what is on its disk and what its peers tell it.** A counter in hardware that cannot go back, or an arbiter
outside the five sites, would tell the runs apart. Kestrel asks for neither. An arbiter would in effect be a sixth site.

The tests are in `./internal/replica`. Those whose names begin with `TestLimit` pass while the harm happens, so they fail if a limit is ever lifted.

## A clone in a partition, or one replica that lies

The network parts a and b from d and e. The replica at c runs on one side, and a block-level clone of it on the other.

- To a, b and c, this is a run in which d and e have vanished. They must go on.
- To d, e and the clone, it is a run in which a and b have vanished and c has restarted. They must go on too.

So each side confirms a different spend of one coin. A replica that lies can do all that such a pair does, and signatures do not help, since it signs both.

**The check.** The argument holds for any protocol, since it uses only the two duties. The count of six is right as well. If `q` of `n` sites make a quorum,
two quorums must share an honest site beside the liar, so `2q − n ≥ 2`. A quorum must also do without two sites, so `q ≤ n − 2`. The least answer is four of six.
That counts the liar among the two. If two may vanish while it withholds its help, the least is five of eight.

Two things do not follow from it.

- It does not cover all that a liar can do to Kestrel. A stolen shard's credential can make money with no partition at all
  (`TestKnownLimitStolenShardForgesVotesAndOnlyTheAuditNotices`, in `./internal/lab/attack`). That is [a choice](stolen-credentials.md), and a sixth site alone would not end it.
- It needs a clone that cannot tell that it is one. A copy of the files can, and is refused. A clone on another machine could tell from that machine's own id, but Kestrel does not look.
  `/etc/machine-id` is cloned with the system's disk. The firmware's id is readable only by root, and some machines have none, as the one that ran these tests does not.
  A clone of a virtual machine's memory would pass either check.

| the run | test |
|---|---|
| Two sites vanish and a third restarts, and the group goes on. | `TestTwoSitesDeadAndAThirdRestarts` |
| With a clone, both sides have a leader, and commit different entries. | `TestLimitABlockLevelCloneInAPartitionMakesASecondLeader`, `TestLimitBothSidesOfABlockLevelCloneCommit` |
| Without the partition, or with copied files, there is no second leader. | `TestAClonedReplicaMakesNoSecondLeaderWhileTheOthersReachEachOther`, `TestACloneWhoseFilesAreCopiesMakesNoSecondLeaderEvenInAPartition` |

## A disk that goes back without a trace, while two other sites are away

While d and e are cut off, a, b and c confirm a payment, as they must. Then a and b vanish, and c's disk goes back to before the payment.
To c, d and e, this is a run in which the payment never reached c, a and b vanished, and c restarted. In that run they must go on, so in this one they go on without the payment.

**The check.** The argument holds. Writing to four sites whenever four are up would make the case rarer, but the run above has only three.
Having a restarted replica always wait for three others would prevent it, and would stop payments whenever a site restarts while two are lost.

It needs all three of its faults, and so excuses nothing less. If a or b answers, or if c's files or a peer's memory show that it went back, the payment must survive.
The second reader attacked those two edges, and broke both, which led to further mends of [bug 44](bugs/44-restored-backup-passes-for-the-original.md) and to [bug 102](bugs/102-poll-gives-up-on-a-sound-holder.md).
A holder now counts as away only if it is not heard for two seconds, or takes over four to answer.
After a start, or after the polling replica was itself cut off, it also has [the time that connections take to open](bugs/162-poll-ends-before-connections-open.md): five seconds, or about four round trips if that is more.
A thin link should make no difference. But below about 32 KiB a second for each group, the cluster's own traffic can keep a holder from being heard. This argument does not excuse that, and it is [an open bug](bugs/163-own-traffic-hides-a-thin-holder.md).
An original directory that is put back after its copy has voted is also such a disk, since its files are the very ones that it wrote.

| the run | test |
|---|---|
| Two sites vanish and a third restarts, and the group goes on. | `TestTwoSitesDeadAndAThirdRestarts` |
| The third has gone back, and committed entries are lost. | `TestLimitADiskThatGoesBackWithoutATraceLosesEntriesWhileTwoSitesAreAway` |
| There is a trace, and the group waits. | `TestABackupThatLacksOneEntryDoesNotPoll`, `TestAReplicaRememberedFurtherAlongDoesNotPoll` |
| A holder of the entries answers, and nothing is lost. | `TestTrap14AnOldPollElectsNoStaleLog`, `TestAPollCountsAHolderThatIsACopy` |

## Three copied directories

All five replicas stop, and the directories of a, b and c are copied. In one run the copies are started. In the other, the originals first run on without d and e,
and confirm a payment, and the copies then take their place. The five disks are the same in both.

**The check.** The argument holds, even with all five sites up: d and e can say how far the log had gone when they stopped, but not that it went no further.
It does not hold for two copies, since one of the three originals has every confirmed payment.

This case differs from the other two, because nothing obliges the group to go on. So it costs availability and no money: the copies wait, until an operator
[vouches for them](../docs/operating.md#directories-that-were-moved). Only a false word loses payments.

| the run | test |
|---|---|
| Three or five copies wait, and go on once they are vouched for. | `TestMovedDirectoriesVoteOnlyOnceAnOperatorVouchesForThem` |
| The same word for the same disks is right in one run, and loses entries in the other. | `TestLimitThreeOldCopiesAreTheSameAsThreeCurrentOnes` |
| One copy needs no word. | `TestARestoredCopyDoesNotPoll` |
