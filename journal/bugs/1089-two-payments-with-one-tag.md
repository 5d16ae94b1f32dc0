# 1089. Two payments with one tag are both called confirmed

Mended from level 2 on. 2027-01-09. It is K34, which a review of stamps found by reading.

## How it shows

A coordinator knows a payment by a keyed hash of 16 bytes. A thief with a validator's keys can find two payments of its own with the same one, in about 2^64 hashes. The second then gets the first one's outcome, and a proof.
`TestTwoPaymentsWithOneTagAreNotBothConfirmed` shows it with a made-up pair.

## Cause

A tag is half of a payment's id, and nothing kept the other half.

## Fix

That half, the *tail*, now goes with the tag in requests, replies, stamps, the log, outcomes, proofs and the restore. An answer is given only for the same tail. See [the design](../tails.md), which has the costs.

## Tests

The stories of `tails_test.go`, with five planted bugs, `TestAnOutcomeIsGivenForItsOwnTailAlone` and `TestAClaimIsNotProvenByAnotherPaymentWithItsTag`.

## What is left

Outcomes that were stored without a tail cannot be given one. A thief who has a pair ready can also use it in the 30 s after `upgrade finalise`.

## Attack

A second reader's report: "Ran four clusters of the last release under load, through mixed releases, a rollback, a finalise, kills, a wiped site, archived volumes and restores with claims. Every payment was then asked about and sent again, and a fifth had their attestations counted: no confirmation changed, and only confirmed payments had any. Two payments with one tag were only read."

## The expected failure

`TestTwoPaymentsWithOneTagAreNotBothConfirmedBeforeAFinalise`.
