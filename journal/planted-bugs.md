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
| [trap14-old-poll](../internal/lab/planted/bugs/trap14-old-poll.bug) | yes | – | 66 | yes, –, 25 |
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
| [poll-does-not-fence](../internal/lab/planted/bugs/poll-does-not-fence.bug) | yes | – | – | planted later |
| [poll-does-not-wait](../internal/lab/planted/bugs/poll-does-not-wait.bug) | yes | – | – | planted later |
| [restart-trusts-the-disk](../internal/lab/planted/bugs/restart-trusts-the-disk.bug) | yes | – | 6 | yes, –, 11 |
| [restored-copy-polls](../internal/lab/planted/bugs/restored-copy-polls.bug) | yes | – | 59 | yes, –, – |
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
