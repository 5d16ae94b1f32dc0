# 1041. A client acts on a ledger that lacks a payment which it saw confirmed

Partly mended. 2027-01-09. K10, K13 and K14 in the list of 1bac1a95, from a review.

## How it showed

On real processes, a bank's service paid, and ran on while four sites were installed again. It then accepted 700 that was minted in the second ledger.

## Cause

The client kept nothing of what it had been told.

## Fix

It remembers the latest payment that two sites confirmed. After three seconds without an answer, it asks two sites about that before it passes on the next. While they deny it, `Send` and all questions to two sites give `ErrLedgerWentBack`. [The options](../founding-once.md).

## Tests

`TestAClientDoesNotActOnALedgerThatLacksItsConfirmation` and `TestNoRestorePruningOutageOrSingleLiarStopsAClient`. In the run above the service now refuses the receipt.

## Cost

The first answer after a silence takes one more question, and up to a second longer. A busy client asks nothing more.

## What is left

- A client now saves that payment each second, and checks it in `Dial` (`TestARestartedClientDoesNotActOnALedgerThatLacksItsConfirmation`). One that is stateless, as the commands are, still forgets at a restart, and one that never asks two sites is not guarded.
- Payments that were sent before the check can settle in the wrong ledger, and the client goes on repeating them.
- If the check has no verdict within a second, answers pass until it has.
- It covers only the payment with the latest expiry, which need not be the last confirmed, and so one coordinator. Validators now [check too](1381-validator-acts-on-a-ledger-that-went-back.md).

## Attack

On real processes, a tester's client stopped at a second founding. It raised no false alarm when two sites or all were killed, or after a restore that lost its payments.

A second reader's report: "Read, and not run. No flaw was seen."
