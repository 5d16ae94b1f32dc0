# 1085. One absent shard makes a coordinator refuse every payment

Mended from level 2 on. 2027-01-09. It was K60, which a review of the documents listed.

## How it showed

`TestPaymentsGoOnBesideAShardThatStaysAway` failed. A real cluster would take 13 minutes at the peak to get there.

## Cause

Buckets of outcomes are sealed in order, and a payment in doubt kept its own open. At 67 million outcomes in memory the leader refused all new payments.

## Fix

At that point the leader now logs that all buckets up to log time are sealed. A payment that ends after that goes into a sorted table in the ledger, which checkpoints and digests cover.
One function, `ledger.stored`, says where an outcome is, for answers, witnesses, proofs and restores. Pruning still stops at the oldest payment in doubt. [The decision](../late-outcomes.md) has the options.

That test now passes. The others are `TestARestoreGivesAnOutcomeToAPaymentWhoseBucketTheBaseHasSealed`, `TestLateOutcomesAreBounded` and `TestAFlippedBitHidesNoLateOutcome`.

## Cost

One byte in each log entry. A late outcome takes 40 bytes of memory and 18 of each checkpoint, until a retention prunes it.

## What is left

The table holds about a million outcomes. Only a stall that fills memory adds to it, by the payments then in doubt. Once it is full, or below level 2, such a stall stops payments as before.

## Attack

A build that seals around every payment which outlives its expiry went through the simulator's tests of random faults, successions and restores. It stored late outcomes 1,460 times, and every check held.
No tester has attacked it, and it has not run on real processes.

## The expected failure

`TestPaymentsGoOnBesideAnAbsentShardHoweverManyAreInDoubt`.
