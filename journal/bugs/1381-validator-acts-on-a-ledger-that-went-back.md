# 1381. A validator acts on a ledger that lacks a payment which it saw confirmed

Mended, for a validator that keeps running. 2027-01-09. A part of K10, K13 and K14, from a review.

## How it showed

On real processes, every replica's disk was put back and falsely vouched for, while the validators ran on. A coin was spent a second time.

## Cause

Validators kept nothing of what they had passed on.

## Fix

Each remembers two confirmed payments for each coordinator. After three seconds of a coordinator's silence, its answers wait until it confirms those again. While it denies one, the validator says "try again" to everything and logs why, and the status names it as not confirming.
The check leaves beside the request, so an idle validator's first payment does not wait for two rounds. An absent coordinator holds up no other's payments.

## What is left

A restarted validator knows nothing, and an idle one only old payments, so clients may find one that goes on. Shards that go back alone are not noticed. Payments that leave before the verdict can settle unreported, and coins wait for it only 250 ms.

## Tests

`TestRunningValidatorsSpendNoCoinTwiceInALedgerThatWentBack` on real processes, and those of package `recall`. The planted bug is `validator-forgets-its-confirmation`.

## Cost

After an outage of over three seconds, the first answers can take a round longer. While a coordinator is away, look-ups wait up to 250 ms once in three seconds.
An operator who puts a ledger back on purpose must restart the validators, and so must one whose stolen coordinator has given them a false confirmation.

## Attack

A tester found two faults, both mended. The status stayed healthy if only questions were refused, so a validator now reports the denial itself.
A remembered payment in an absent archive stopped all of its coordinator's answers. One that a live coordinator cannot answer about is now forgotten (`TestAnAbsentArchiveStopsNoNewPayment`). An archive that hangs delayed that validator's first answers by up to six seconds.
So did a check that waits for a shard. We tried letting answers pass after a second without a verdict. The test on real processes then spent its coin twice, so we did not keep that. [1601](1601-ledger-check-holds-answers.md) is the wait that remains.
