# Restarts: three proven, or all five

2027-01-08. Current. It supersedes [the poll](restart-rules.md).

## The problem

At `bccdaaf2` a coin was spent twice, with a balanced audit, after each of five ordinary accidents on real processes: [a reverted disk](bugs/201-reverted-disk.md), [a clone](bugs/202-cloned-machine.md),
[a standby from a backup](bugs/203-standby-from-backup.md), [missing mounts](bugs/204-missing-mounts.md), and [a revert beside two unmounted disks](bugs/205-empty-disks-complete-the-five.md).
Two disks, or two ages of one disk, could vote under one identity. A restarted replica polled its peers, and the poll ended on a timeout. Seven changes to it had only moved the line at which it failed.

## The decision

An election or a commit needs three proven voters, or else all five. [The architecture](../docs/architecture.md#when-a-replica-restarts) has the rule, and package `rejoin` the argument.

| option | result |
|---|---|
| A longer poll, or less traffic during it. | It moved the thinnest safe link from 96 to 48 KiB a second ([bug 163](bugs/163-own-traffic-hides-a-thin-holder.md)). Some link is too thin for any timeout. |
| Every restart needs three others, or all five. | Safe, but a mere kill beside two lost sites would stop payments. |
| Four sites in place of five. | The model loses a payment with two reverts. Writing to four when possible does not help, since two sites can forget the switch back to three. |
| **An anchor in memory.** | Kills cost nothing: 0.8 s beside two lost sites, where the poll took 2.4. A write takes 1.8 µs. A reboot beside an absent site may wait. |
| **A durable anchor as well, if the operator chooses.** | Reboots go on too. A write took 0.36 ms on our machine. If it goes back with the data it is worse than the poll, so it is never a default. |
| Handing the anchor to a peer at a clean stop. | Not built. It helps only planned reboots, when an operator is present. |

No rule can both go on with three sites after a reboot and survive a revert, since peers cannot tell the two apart. Only the operator knows the storage.

## Flaws and wrong guesses

The model broke the first form twice, before any code. Disks that went back one after another could each answer an old leader, so the five must have been alive at one moment.
And a replica must save the term in which its nonce committed. A review of the prototype then found these.

- **An empty disk completed the five** ([bug 205](bugs/205-empty-disks-complete-the-five.md)). It now counts as away. That also ended a second flaw, in which a replaced host stood in for its successor.
- **The word defeated the fence.** It was dated by the end of a log, and the fence compared positions. An entry of term 2 that never commits then outranks a clone's nonce of term 1 that does. The fence now tests equality, and the word adopts a nonce.
- **A clone with a durable anchor logged no nonce,** and so fenced nobody. Every boot now begins an incarnation.
- **An unproven anchor was not taken as evidence, and an old anchor proved any later log.** Both were one condition each.

### Claims

The second and third mends each brought a stall. A rebooted replica's own nonce can be logged and then fail to commit, and it fences the very proof that the durable anchor holds. A nonce in flight likewise undoes the word.
Adopting whichever nonce is last would cure both, and let an original adopt its clone's.

So the word and a durable anchor give one thing: a list of *claimed* incarnations, whose nonces the replica adopts as they enter and leave its own log. The first nonce that is not claimed ends the list.
That needs no claimed nonce to follow an unclaimed one unseen. The prototype logged a nonce for any request whose log was long enough, which a late request from another branch can be.
A request now names the last nonce that it has seen, and that must be the leader's last too. A fenced replica takes a new incarnation, since a clone may claim its old one.

We first meant to adopt the nonce in the newest log that a replica hears of. But a heartbeat's acknowledgement is judged by its sender, so the proof must be about the sender's own log. Peers offer it theirs instead.

A durable anchor is used one second after two peers have answered. That time decides only whether a clone that the operator had ruled out is caught at once. It goes on asking for its nonce afterwards.

### Evidence

- **A barred log must not write the anchor.** The prototype let an old directory overwrite it, which barred the right disk in seven of eight runs. Its mend kept the record only if there was one, and so failed after a reboot (bug 234).
  Now any barred log leaves the files as it found them, less the proof. The right disk then returns unproven and unbarred. To the model that is a restore followed by a revert, with the site stale throughout.
  What the barred log promised meanwhile counted only among all five, of whom at most two forget.
- **A durable anchor proves no copy.** A backup of a whole host brings the anchor along.
- **The marks keep their sync.** We expected a durable anchor to make it needless, since it also shows a lost last record, and that part held. But a power cut then leaves the marks behind, and a backup that brings its anchor along matches them.
  Three tests of restores lost entries. The commit "storage: skip the marks' sync beside a durable anchor" has that design. So an append has three syncs with a durable anchor, and two without.

### Waits

- **A flapping fifth site** lost nearly every answer to its pulls, and gained one entry in about four seconds, while each failed leader added one. Nothing committed in 30 s.
  The leader now sends a stalled, unproven follower the last few entries unasked, and five seeds take 0.8 to 3.7 s. Our first form repeated up to a quarter of a chunk, and filled a thin link for 190 s. It is now 4 KiB at most.
- **Two returning replicas each took the other for well** during an election, and paced their pulls. A replica that is fetching now never counts as able to commit.
- Bugs [225](bugs/225-vote-forgotten-at-a-reopening.md), [226](bugs/226-loading-holder-offers-nothing.md) and [227](bugs/227-slow-candidate-goes-on.md).

## What it costs

bccdaaf2 and 13ca27b8 ran in turn on one 32-core EPYC without AVX-512 IFMA, with real packets:
`kestrel-lab bench --local --workload retail --rate 170000 --duration 20s [--anchors PLACE]`. † marks a run from which the host took over a core.

| | bccdaaf2 | anchors in memory | durable anchors (`data`) |
|---|---|---|---|
| server CPU, µs | 83.0†, 87.3, 87.8 | 83.1†, 88.3, 86.7 | 87.0, 89.1, 86.2 |
| p50, ms | 218†, 172, 161 | 199†, 167, 160 | 183, 170, 170 |
| p99, ms | 784†, 560, 566 | 666†, 614, 563 | 694, 576, **1,376** |
| longest wait, s | 1.5†, 0.69, 0.68 | 1.4†, 0.76, 0.67 | 0.81, 0.68, **2.4** |

An anchor in memory costs nothing that these runs can show. A durable one is a third sync for each append, and added up to 10 ms to the median.
Its third run had an election with no fault, and 20,702 payments took over two seconds. We did not trace that. All replicas share one disk there.
No answer was wrong or missing.

On real processes, with two sites away, 16 rounds of kills, pauses and partitions of the other three each settled within 1.3 s.

A group waits if a site is away and fewer than three voters are proven. The poll's pieces are gone too. So if one site is lost, one is reverted, and the last holder's link cannot carry its log, the group waits for one of the three.

A payment can still be lost if three sites are stale without evidence, if the word is false, if a durable anchor goes back with its data, or if a snapshot includes memory.

In the replica's tests a crash is a reboot, so about a hundred now ask for durable anchors. The opposite slip is quieter: a test that requires a stall passes for the wrong reason once its replicas are unproven.
Running the replica's 264 planted bugs showed eleven that their tests missed, and each now has a stricter test.

## The traps

These numbers are unrelated to those in [the first list of traps](traps.md).

| | trap | tests |
|---|---|---|
| 1 | Killed replicas go on beside two lost sites. | `TestKilledReplicasNeedNeitherAFourthSiteNorAWait` |
| 2 | A reverted disk never counts among three. | `TestOneHolderIsEnoughHoweverLongItIsSilent` |
| 3 | Four sites neither elect nor commit. | `TestOneHolderIsEnoughHoweverLongItIsSilent`, `TestFourSitesCommitNothingAfterFiveHaveElected` |
| 4 | The anchor is written before the promise leaves. | `TestTheAnchorCoversAnAcknowledgementAsSoonAsThatLeaves` |
| 5 | It is compared by record. | `TestALongerLogWithAnotherRecordIsBehindItsAnchor`, `TestALogThatRaftHasShortenedKeepsItsProof` |
| 6 | One write replaces it. | `TestAnAppendReplacesTheAnchorByOneWriteWithinASector` |
| 7 | The incarnation is not in the directory. | `TestNoIncarnationComesBackWithASnapshot` |
| 8 | A nonce proves nothing until it commits. | `TestANonceProvesOnlyOnceItIsCommittedAndSavedWithItsTerm`, `TestTrap13CatchingUpIsNotAcknowledging` |
| 9 | The term is saved first. | `TestANonceProvesOnlyOnceItIsCommittedAndSavedWithItsTerm` |
| 10 | The five were alive at one moment. | `TestFiveVotesElectOnlyIfTheirLivesWereHeardBeforeTheCandidacy`, `TestFiveAcknowledgementsCommitOnlyIfTheLogNamesTheirIncarnations` |
| 11 | A vote goes to one life. | `TestAVoteIsNotRepeatedForAnotherLifeOfItsCandidate` |
| 12 | A clone fences its original. | `TestARecoveredCloneFencesItsOriginal`, `TestAFollowerDoesNotAcknowledgeTheNonceThatFencesIt` |
| 13 | Checkpoints keep the nonces. | `TestARecoveredCloneFencesItsOriginal` |
| 14 | A late request fences nobody. | `TestALateRequestOfADeadIncarnationFencesNobody` |
| 15 | The word outranks no later nonce. | `TestTheWordOutranksOnlyTheNoncesThatPeersAlreadyHold`, `TestOneWordOutranksTheNonceOfAnEarlierBoot` |
| 16 | Three barred directories stop the group. | `TestThreeDisksThatAreBehindTheirAnchorsStopTheGroupWhateverTheWord` |
| 17 | An old format is not trusted. | `TestDirectoriesInTheOldFormatAreUnproven`, `TestTheShortNonceOfAnEarlierReleaseNamesNobody` |
| 18 | A far, thin, slow or flapping site completes the five. | `TestAllFiveRecoverThoughOneIsFaulty` |
| 19 | Unproven pre-votes are ignored. | `TestUnprovenPreVotesRaiseNoTerm` |
| 20 | A killed follower learns the last commit. | `TestAKilledFollowerOfAQuietGroupLearnsTheLastCommit` |
| 21 | Proven is not yet ready. | `TestAProvenReplicaIsReadyOnlyOnceItHasCaughtUp` |
| 22 | The anchors' directory is private, and locked. | `TestTrap22AnAnchorThatOthersCouldWriteIsRefused`, `TestTrap22ASecondCopyOnOneMachineIsRefused` |
| 23 | The anchor outlives the service. | `TestTrap23AUnitKeepsItsAnchorsAndWaitsForItsDisks`, `TestTrap23AnAnchorOfAnEarlierBootProvesNothing` |
| 24 | A removed anchor is put back. | `TestARunningLogPutsBackAnAnchorThatIsRemoved` |
| 25 | Unmounted disks decide nothing. | `TestSitesThatCannotShowTheirLogsDoNotCompleteTheFive` |
| 26 | An unproven anchor is evidence too. | `TestAnUnprovenDirectoryThatIsBehindItsAnchorIsBarred` |
| 27 | An old anchor proves nothing. | `TestAnAnchorThatIsOlderThanItsLogProvesNothing` |
| 28 | A replaced host does not count. | `TestAReplacedHostDoesNotStandInForItsSuccessor` |
| 29 | Every boot begins an incarnation. | `TestACloneWithADurableAnchorFencesItsOriginal`, `TestACloneThatHasUsedItsDurableAnchorStillFencesItsOriginal`, `TestADurableAnchorOutlastsAnyNumberOfBoots` |
| 30 | A true word and a later clone lose nothing. | `TestAVoteCountsOnlyIfItIsProvenByTheCandidatesLastNonce`, `TestALaterNonceEndsEveryClaim`, `TestTrueWordsAndALaterCloneLoseNothing` |
| 31 | An early word stalls nothing. | `TestAReplicaLearnsThatAWordCameTooEarly` |
| 32 | A copy at a new host panics nobody. | `TestANewHostRefusesACopyOfTheOldHostsDirectory` |

## Details from the manual

These were moved here when [the manual was shortened](a-shorter-manual.md), and describe a4a3336f.

A replica is mended from the other four sites. It notices if it is given an old copy of its data, and does not count until the others have brought it up to date. For that, keep data directories on a local file system that records when each file was born, such as ext4 with its default inodes, or XFS.

`kestrel vouch --name` also works for a copy that you have already started and stopped again. It overrules all evidence against the copy, and

The status calls a replica *barred* if there is evidence against its directory: it is behind its anchor, it is a copy that no anchor in memory proves, another copy has run in its place, or a peer remembers it further along, or has committed an entry that it and two proven replicas lack.
Neither a durable anchor nor vouching for its site proves it. With three barred replicas, even five sites decide nothing.

- **By a nonce.** After a reboot, or if the record is missing, the replica takes a new random name, and the leader logs that name in an entry called a *nonce*.
  Once the replica has saved its own committed nonce, it holds all that it could have forgotten. Only a replica's latest nonce counts, so a clone's nonce fences its original.

A replica that is behind pulls what it lacks from a follower, to spare the leader's link. Unless the group is waiting for it, it takes only the bandwidth that payments leave.
It saves and acknowledges entries while it still loads its state, so two running replicas and one that has just started can settle payments.
