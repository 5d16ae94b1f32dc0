# Planted bugs: can the tests fail?

2027-01-04, from 3f91c51 to 5ccdad8. Current. Its table has only the bugs of that time; `internal/lab/planted/bugs` has them all.

## The problem

Every test passed, and that says little: a story can walk past its trap, and a simulator can run
100,000 seeds without reaching one. So 55 bugs were planted, each of the [traps](traps.md) among them, to
see which tests notice.

```
go run ./cmd/kestrel-lab planted                    # all of them, as CI does; 46 s on 8 shared cores
go run ./cmd/kestrel-lab planted trap14-old-poll    # one
go run ./cmd/kestrel-lab planted --survey 1000      # the table below; 10 minutes on 8 shared cores
```

Each bug is a file in `internal/lab/planted/bugs`: a sentence on what it breaks, the tests that must
catch it, and a few lines to search for and replace. The go command lays the result over the source
with `-overlay`, so no bug is in the product, behind a switch or otherwise. A catch is a named test
that passes without the bug and fails with it. A patch that no longer fits, a build error and a hang
all fail the run.

We did not use diffs, whose context lines go stale with any change nearby. Even a one-line anchor went
stale twice in the first quarter of an hour, so an ordinary test checks that every patch still fits.
CI relies on no simulator seed, because any change to the code changes what a seed does.

## What was missed at first

Of the first 51, four got past every story and unit test, and three more past the simulator as well.

| bug | why it got through | test added |
|---|---|---|
| only the first signature is checked (all layers) | Every forgery happened to be of the key that sorts first. | `TestEverySignatureOfAPaymentIsChecked` |
| trap 4, an output already in the set (all layers) | The story covered only a staged output. | `TestTrap4OutputAlreadyInTheSetIsNotStaged` |
| a vote is not saved (all layers) | Nothing looked at the disk when a vote left. | `TestAVoteIsSyncedBeforeItIsSent` |
| trap 9 | Its story never left a payment between attempts: after a short rest the next Admit shares an entry with the decision to retry. | `TestTrap9PaymentInNoOpenBatchIsResumed` |
| acknowledging before fsync | It needs a power cut within milliseconds, at several sites. | `TestEntriesAreSyncedBeforeTheyAreAcknowledged` |
| a look-up without a barrier | In the stories a shard's leader always committed at once. | `TestShardLeaderThatCannotCommitAnswersNoLookUp` |
| a checkpoint drops the horizon | No story sent a late Prepare after a restart. | `TestShardKeepsItsHorizonThroughACheckpoint` |

Four others now have a direct test, because a random test caught them, or their own story did not: a
failed fsync ignored, a blob not synced, the manifest's name not synced, and leading too soon.

**Trap 14's story caught its trap, and minutes later did not**, after changes to elections. A pulse
that was still on its way told the rolled-back replica that its disk was old. It then took no poll at
all, and the story passed whatever a poll did. The story now lets that pulse die, and asserts that a
poll was taken. This is the reason to run the bugs in CI and not just once.

The simulator missed 16 of the 51 in 500 seeds. It gained the fault *decisions stranded*, for trap 11,
and four kinds of invalid payment. It also now takes a swap, not the flag beside it, as the validator's
word. Other faults were added to it at the same time, so not every gain in the table is from these.

## Our wrong guesses

Two traps, planted as the design words them, seem to do no harm in this code, which would explain why
no seed failed. Telling a rejection after its Admit but before its Decide is safe, because a successor
gets the same stored vote; trap 6 is now planted as telling it before the Admit. And a shard says
"closed" only of a batch that is finished or never existed, so nothing is left to release wrongly; that
form of trap 5 stays, and beside it is one that does harm: taking silence for a no. It got a story of
its own, `TestTrap5SilenceIsNotAVote`.

The first form of *issuer not checked* fell to seed 1 for the wrong reason: it refused good redeems.

## The table

Measured at c7f3c3b. *Story* is any test in `internal/lab/story` or `internal/replica`, and *unit* any in
another package that the bug changes. *Seeds* is how many the simulator ran, from 1, until one failed
that passes without the bug: at most 1,000, and 500 at first. Each count is a single draw:
one moved from 21 to 421 between the two runs. Chaos was not tried.

| bug | story | unit | seeds | at first: story, unit, seeds |
|---|---|---|---|---|
| [trap01-repeated-input](../internal/lab/planted/bugs/trap01-repeated-input.bug) | yes | yes | 1 | yes, yes, 12 |
| [trap02-sealed-too-soon](../internal/lab/planted/bugs/trap02-sealed-too-soon.bug) | yes | – | 3 | yes, –, 6 |
| [trap02-unreadable-is-expired](../internal/lab/planted/bugs/trap02-unreadable-is-expired.bug) | yes | – | 18 | yes, –, 162 |
| [trap03-admit-ignores-expiry](../internal/lab/planted/bugs/trap03-admit-ignores-expiry.bug) | yes | – | 6 | yes, –, 27 |
| [trap03-expired-by-proposed-time](../internal/lab/planted/bugs/trap03-expired-by-proposed-time.bug) | yes | – | – | yes, –, – |
| [trap04-present-output-not-busy](../internal/lab/planted/bugs/trap04-present-output-not-busy.bug) | yes | – | – | –, –, – |
| [trap04-staged-output-not-busy](../internal/lab/planted/bugs/trap04-staged-output-not-busy.bug) | yes | – | 34 | yes, –, 109 |
| [trap05-refusal-is-a-vote](../internal/lab/planted/bugs/trap05-refusal-is-a-vote.bug) | yes | – | – | yes, –, – |
| [trap05-silence-is-a-vote](../internal/lab/planted/bugs/trap05-silence-is-a-vote.bug) | yes | – | 9 | planted later |
| [trap06-rejection-forgotten](../internal/lab/planted/bugs/trap06-rejection-forgotten.bug) | yes | – | 1 | yes, –, 1 |
| [trap06-rejection-told-early](../internal/lab/planted/bugs/trap06-rejection-told-early.bug) | yes | – | 48 | planted later |
| [trap07-loser-frees-the-lock](../internal/lab/planted/bugs/trap07-loser-frees-the-lock.bug) | yes | – | 2 | yes, –, 2 |
| [trap08-closed-batch-reopens](../internal/lab/planted/bugs/trap08-closed-batch-reopens.bug) | yes | – | 12 | yes, –, 22 |
| [trap09-not-resumed-between-attempts](../internal/lab/planted/bugs/trap09-not-resumed-between-attempts.bug) | yes | – | 3 | –, –, 21 |
| [trap10-resolve-is-no-marker](../internal/lab/planted/bugs/trap10-resolve-is-no-marker.bug) | yes | – | 2 | yes, –, 22 |
| [trap11-supply-does-not-wait](../internal/lab/planted/bugs/trap11-supply-does-not-wait.bug) | yes | – | 183 | yes, –, – |
| [trap12-torn-tail-is-damage](../internal/lab/planted/bugs/trap12-torn-tail-is-damage.bug) | yes | yes | 40 | yes, yes, 21 |
| [trap13-catching-up-counts](../internal/lab/planted/bugs/trap13-catching-up-counts.bug) | yes | – | 539 | yes, –, – |
| [trap13-progress-never-goes-back](../internal/lab/planted/bugs/trap13-progress-never-goes-back.bug) | yes | – | 1 | yes, –, 1 |
| trap14-old-poll | yes | – | 66 | yes, –, 25 |
| [ack-before-fsync](../internal/lab/planted/bugs/ack-before-fsync.bug) | yes | – | 35 | –, –, 205 |
| [bad-signature-accepted](../internal/lab/planted/bugs/bad-signature-accepted.bug) | – | yes | 3 | –, yes, – |
| [blob-not-synced](../internal/lab/planted/bugs/blob-not-synced.bug) | yes | yes | 2 | yes, –, 2 |
| [busy-rejects](../internal/lab/planted/bugs/busy-rejects.bug) | yes | – | 3 | yes, –, 2 |
| [checkpoint-drops-horizon](../internal/lab/planted/bugs/checkpoint-drops-horizon.bug) | yes | – | 9 | –, –, 8 |
| [checkpoint-drops-locks](../internal/lab/planted/bugs/checkpoint-drops-locks.bug) | yes | – | 9 | yes, –, 9 |
| [confirmed-before-admit](../internal/lab/planted/bugs/confirmed-before-admit.bug) | yes | – | 7 | yes, –, 4 |
| [corrupt-checkpoint-accepted](../internal/lab/planted/bugs/corrupt-checkpoint-accepted.bug) | yes | – | 40 | yes, –, 132 |
| [corrupt-record-accepted](../internal/lab/planted/bugs/corrupt-record-accepted.bug) | yes | yes | 25 | yes, yes, 12 |
| [damage-cut-off-as-torn](../internal/lab/planted/bugs/damage-cut-off-as-torn.bug) | – | yes | – | –, yes, – |
| [empty-disk-keeps-its-identity](../internal/lab/planted/bugs/empty-disk-keeps-its-identity.bug) | yes | – | 674 | yes, –, – |
| [failed-fsync-ignored](../internal/lab/planted/bugs/failed-fsync-ignored.bug) | yes | yes | 6 | yes, yes, 21 |
| [horizon-leaves-locks](../internal/lab/planted/bugs/horizon-leaves-locks.bug) | yes | – | 12 | yes, –, 3 |
| [issuer-not-checked](../internal/lab/planted/bugs/issuer-not-checked.bug) | – | yes | 3 | planted later |
| [leads-before-it-has-caught-up](../internal/lab/planted/bugs/leads-before-it-has-caught-up.bug) | yes | – | 1 | yes, –, 1 |
| [log-not-synced](../internal/lab/planted/bugs/log-not-synced.bug) | yes | yes | 1 | yes, yes, 2 |
| [log-time-from-one-clock](../internal/lab/planted/bugs/log-time-from-one-clock.bug) | yes | – | 45 | yes, –, 21 |
| [look-up-ignores-locks](../internal/lab/planted/bugs/look-up-ignores-locks.bug) | yes | – | 1 | yes, –, 1 |
| [look-up-without-barrier](../internal/lab/planted/bugs/look-up-without-barrier.bug) | yes | – | 84 | –, –, 51 |
| [manifest-name-not-synced](../internal/lab/planted/bugs/manifest-name-not-synced.bug) | yes | yes | 421 | yes, –, 21 |
| [mint-without-authority](../internal/lab/planted/bugs/mint-without-authority.bug) | – | yes | 16 | –, yes, – |
| [one-key-is-enough](../internal/lab/planted/bugs/one-key-is-enough.bug) | – | yes | 3 | –, yes, 74 |
| [only-first-signature-checked](../internal/lab/planted/bugs/only-first-signature-checked.bug) | – | yes | 3 | –, –, – |
| poll-does-not-fence | yes | – | – | planted later |
| poll-does-not-wait | yes | – | – | planted later |
| [restart-trusts-the-disk](../internal/lab/planted/bugs/restart-trusts-the-disk.bug) | yes | – | 6 | yes, –, 11 |
| restored-copy-polls | yes | – | 59 | yes, –, – |
| [role-not-checked](../internal/lab/planted/bugs/role-not-checked.bug) | yes | yes | – | yes, yes, – |
| [role-not-checked-in-a-relay](../internal/lab/planted/bugs/role-not-checked-in-a-relay.bug) | yes | – | – | yes, –, – |
| [segment-name-not-synced](../internal/lab/planted/bugs/segment-name-not-synced.bug) | yes | yes | 3 | yes, yes, 25 |
| [staged-input-is-absent](../internal/lab/planted/bugs/staged-input-is-absent.bug) | yes | – | 2 | yes, –, 2 |
| [sum-overflows](../internal/lab/planted/bugs/sum-overflows.bug) | – | yes | 15 | –, yes, – |
| [view-does-not-wait](../internal/lab/planted/bugs/view-does-not-wait.bug) | yes | – | 1 | yes, –, 1 |
| [view-keeps-an-abandoned-swap](../internal/lab/planted/bugs/view-keeps-an-abandoned-swap.bug) | yes | not tried | not tried | planted later |
| [vote-not-saved](../internal/lab/planted/bugs/vote-not-saved.bug) | yes | – | – | –, –, – |
| [witness-ignored](../internal/lab/planted/bugs/witness-ignored.bug) | yes | – | – | planted later |

## What the simulator still misses

It catches 45 of the 55, half of those within a dozen seeds. For the other ten a story or a unit test is
the only guard. The reasons below are reasoned, not measured.

- **Roles (two bugs).** No simulated node sends what it should not.
- **The poll's wait, its fence and its witness; damage cut off as torn.** These matter when a disk has
  forgotten without a trace and two other sites are faulty too, which the fault model rules out.
- **A vote that is not saved.** The restart rules distrust the disk's votes anyway.
- **Trap 3 by proposed time** needs a successor whose agreed time is behind its predecessor's.
- **Trap 4's present output and trap 5's refusal** guard states that the rest of the protocol prevents.

## Fresh bugs from an outsider

At b6a3db1, 9 of 20 bugs that outsiders planted got past the tests. Our aim is that at most one of ten does. In each round below, someone who wrote
neither the code nor the tests chose ten bugs by reading the product's code, before running any. They had seen the names of the tests and of the
planted bugs, and tried not to repeat those bugs. Before the first round they had not read the tests of the code that they changed. Before the other two they had reviewed some of those tests.

Each bug met these layers in turn, until one failed: the tests of its package and of its neighbours, the stories, and seeds 1 to 320 of the simulator, which is
as many as CI runs on 32 cores. In round 1 we ran all those seeds without a bug, and in round 3 eight of those that had failed. They passed. A bug that was still not caught met the long tests that seemed likeliest to catch it.

### Round 1, at f4573d5: one of ten escaped

| bug | part | caught by |
|---|---|---|
| `replaced-entries-not-saved` | replication | a seed of `TestRandomFaultsWithEarlyCommits` |
| `spared-beside-damaged-peers` | replication | **Nothing.** It also passed the long tests of `replica`, and the long stories about wrong memory. It met no real processes. |
| `progress-of-an-earlier-goal` | the map's jobs | `TestADrainedShardStaysUntilEveryCoordinatorIsDoneWithIt` |
| `call-off-stops-a-voting-host` | the map's moves | `TestAReplicaIsSwappedOnlyWhenItsCopyIsMadeAndItsGroupIsWhole` |
| `last-vote-numbers-the-attempt` | coordinator | `TestTrap10ResolveActsAsTheMarker` |
| `call-off-forgets-the-destination` | coordinator | only the simulator: 12 of 320 seeds |
| `checkpoint-reopens-paused-ranges` | shard | only the simulator: 6 of 320 seeds |
| `testimony-covers-later-entries` | witnesses | `TestSpentCoinThatAShardsLeaderStillHoldsIsConfirmedNowhere` |
| `single-check-overtakes-a-group` | validator | `TestFateDoesNotDependOnNeighboursOrGrouping` |
| `question-joins-a-sent-request` | client | only the chaos test, in its one run, with seed 1 at 1,000 payments a second |

With `go test` of packages and stories alone, four would have escaped. The first, the second and the last now have direct tests, and all ten are in the planted set.

### Round 2, at ca87a5e: three of ten escaped

Round 1 had met the aim, but the code then changed a great deal, so we tried again.

| bug | part | caught by |
|---|---|---|
| `acks-without-a-checkpoint` | replication | **Nothing.** A replica without a checkpoint acknowledged entries, though it lacked all that came before them. It now has a direct test. |
| `returning-voter-skips-the-archive` | replication | `TestAReplicaThatWasOnlyAwayFetchesTheArchiveBeforeItVotes`. It turned out to repeat `absent-replica-skips-the-archive`, and so was not fresh. |
| `one-replica-bears-out-a-version` | the map's jobs | `TestASignerLeavesEveryGroupAMajority` |
| `revoked-node-counts-as-left` | the map's commands | `TestANodeThatItsGroupCannotSpareIsNotRevoked` |
| `supply-skips-the-newest-batch` | coordinator | **Nothing.** Two readers then reasoned that it is harmless: a view can be read only once its mints are resolved, and this leader has by then proposed their Decides. |
| `successor-trusts-the-held-count` | coordinator | **Nothing.** It leaves a coin locked beside a stalled shard. It now has a story. |
| `busy-output-leaves-inputs-held` | shard | `TestShareThatFailsHalfwayChangesNothing` |
| `record-borne-out-by-its-length` | witnesses | `TestNewLeaderThatHasLostACoinCallsNoSpentCoinUnspent` |
| `rationed-payment-shifts-the-answers` | validator | only the chaos test, in its one run: 998 violations. It now has a direct test. |
| `one-site-answers-many-times` | client | `TestAStartingClientAsksNoRevokedValidator` |

One of the three may do no harm. But we saw that only after it had escaped, so we count it. We closed the other two gaps, and tried ten others.

### Round 3, at e2023bf: one of ten escaped

| bug | part | caught by |
|---|---|---|
| `checkpoint-forgets-the-outgoing-voters` | replication | a seed of `TestRandomFaultsWithEarlyCommits` |
| `any-checkpoint-ends-the-filling` | replication | `TestAWipedReplicaVotesAndThenFillsNewestFirst` |
| `drain-counts-the-leaving-shard-as-room` | the map's jobs | `TestChangesThatWouldTakeAwayRoomOrSpareSitesAreRefused` |
| `second-move-reuses-a-generation` | the map's moves | only the simulator: 9 of 320 seeds |
| `mint-counted-by-the-coordinators-audit` | coordinator | only the simulator: 163 of 320 seeds |
| `repeated-resolve-loses-its-number` | coordinator | only the simulator: 6 of 320 seeds |
| `each-piece-undoes-the-whole-part` | shard | `TestAuditReadsARangeThatIsTooLargeForOneFrame` |
| `one-follower-condemns-the-leader` | witnesses | only the simulator: 4 of 320 seeds |
| `third-reader-forgets-the-first` | validator | `TestViewsAreReadFromAfarWhenNoSiteHasBothAReplicaAndAValidator`. It is close to `moved-stretch-forgets-its-tally`. |
| `client-takes-an-older-list` | client | **Nothing,** not even the three tests of lists on real processes. It now has a direct test. |

Over those three rounds, 5 of 30 bugs escaped, and four of those five do harm. Each of the four now has a test. Eight others fell only to the simulator or to the chaos test.
The planted set leaves out the repeat and the one that may be harmless. It also leaves out the four of round 3 that only a few random seeds catch,
since each would make CI longer and could fail it by chance.

### Rounds 4 to 6: the aim is missed

A fourth reader planted these. That reader wrote none of the product's code, but had reviewed much of what changed after 44ce921, and had written a few of its tests.
The layers were the same, but long tests were run only where a row says so, and the chaos test not at all. So some of these escapes may be ones that all of CI would have caught.
Each seed that is named below passes without its bug.

**Round 4, at 4333872, in code that had changed since 44ce921: two of ten escaped, and one more only made a test hang.**

| bug | part | caught by |
|---|---|---|
| `resolves-go-ahead-at-another-group` | shard | `TestResolvesGoAheadOfTheirEntryUnlessTheyAreOfRetries` |
| `standby-notices-stop` | transport | `TestAFailoverWaitsForNoHandshake` |
| `layout-counts-on-five-sites` | sizing | `TestTheSizingTableIsWhatInitChooses` |
| `dead-peers-files-still-count` | replication | `TestAReplicaThatCannotBeSparedKeepsItsCheckpointWhileItFetchesAnother` |
| `delivery-time-runs-from-the-fence` | replication | `TestANewerLogObjectsUntilItsHolderHasHadTimeToDeliverIt` |
| `called-off-move-never-ends` | shard | only the simulator: seed 134, of 320 |
| `audit-awaits-no-supply` | validator | only long stories, such as `TestAnAuditEndsBesideEachNarrowFault` |
| `full-response-loses-an-answer` | validator | only a hang in the gateway's tests |
| `old-map-removes-a-new-shard` | coordinator | **Nothing.** |
| `each-call-decodes-on-its-own-core` | validator | **Nothing,** not even `TestLimitedProviderCannotFillTheCores`. It met no simulator, which lacks that code. |

**Round 5, at 46dc7c3, in the same and in newer code: five of ten escaped.** None of those five can harm the money.

| bug | part | caught by |
|---|---|---|
| `least-is-never-forgotten` | windows | `TestALongerRoundTripHoldsNothingBack` |
| `init-forgets-the-rating` | sizing | `TestInitChoosesALayoutForARate` |
| `hosts-memory-is-not-added-up` | sizing | `TestTheSizingTableIsWhatInitChooses` |
| `second-choices-are-shared-out` | sizing | `TestSpreadLeadersShareNoHostIfASiteHasEnough` |
| `shard-keeps-no-link-to-the-successor` | transport | `TestTheStripesThatStandByFollowTheTraffic` |
| `barred-replica-raises-a-fence` | replication | **Nothing.** |
| `seventeenth-coordinator-has-no-turn` | leadership | **Nothing.** It met no seeds, since none has so many coordinators. |
| `audit-reply-ends-the-excuse` | leadership | **Nothing,** not even the long stories of audits and bursts. |
| `crowded-line-excuses-any-age` | coordinator | **Nothing,** likewise. |
| `shared-delay-is-not-passed-on` | windows | **Nothing,** likewise. Each part had a test, and the wiring between them had none. |

**Round 6, at f8adf1d, in older code from all over the system: five of ten escaped.**

| bug | part | caught by |
|---|---|---|
| `new-stream-keeps-the-old-copy` | shard | `TestACopyThatDiffersFromItsSourceIsNotOwned` |
| `echo-of-an-earlier-life-counts` | replication | `TestAFollowerThatWantsEarlyCommitsLearnsOfACommitFromThePeerOnItsWay`, which is about something else |
| `invalid-copy-is-filed-under-its-id` | validator | `TestForgedCopySaysNothingOfTheID` |
| `redirected-look-up-answers-another-coin` | validator | only the simulator: seed 5 |
| `last-round-ends-at-its-first-chunk` | shard | only the simulator: seed 232 |
| `unsound-leader-takes-testimonies` | witnesses | **Nothing.** A leader whose state is in doubt then counts as one of the two witnesses. |
| `save-gives-up-before-any-peer-has-spoken` | replication | **Nothing.** It can replace a confirmed checkpoint with one that is not. |
| `release-is-taken-at-any-stage` | shard | **Nothing.** A late copy of a release then ends an audit's view. |
| `drained-shards-number-is-used-again` | the map's jobs | **Nothing.** |
| `refused-attempt-is-called-expired` | coordinator | **Nothing.** We found no way to reach that line while memory is sound, so it has no test. |

So 12 of these 30 escaped, against 5 of the first 30. We did not look for the reason. This reader planted more bugs in second lines of defence, which matter only after another
fault, and ran fewer of the long tests. Eleven of the twelve now have direct tests, as do the five that fell only to the simulator, a long story or a hang. Those sixteen are in the planted set.
No round has been tried since.
