# 1462. A restore passes over evidence of a lost succession, a wrong clock or a short file

Partly mended. 2027-01-09. What [902](902-short-file-of-claims.md), [912](912-restore-with-a-wrong-clock.md) and [1045](1045-build-drops-a-claimed-succession.md) left of K7, K8 and K12, from reviews.

## How it showed

In tests, a build dropped a succession that nobody claimed. Another went by a clock that every file of claims contradicted. A plan took a file for whole that was written an hour before another provider's payment.

## Cause

The restore had the evidence, and did not look at it.

## Fix

- No succession is admitted before the map expects its heir. If the ledger has another issuer, and a log may lack its end, the build needs `--issuer`, which must be the ledger's.
- Each site's records, each provider's claims and the machine have one vote on the time. If most say that the clock is a minute behind or a week ahead, the build needs `--now`.
- A redone claim shows that the cluster ran until one window before its expiry. A file from before then is named. No claim can put that time after the present, so a false one costs the others only one more file.

## Tests

`TestABuildNoticesALostSuccession`, `TestOtherMachinesOutvoteTheClockOfABuild` and `TestALaterClaimShowsThatAnotherFileWasWrittenTooSoon`.

## Cost

A restore during a change of issuer, or a week after its claims were written, needs one more flag. The refusal names it.

## What is left

The cases in which there is no evidence: see [what a restore cannot know](../what-a-restore-cannot-know.md).

## Attack

Nobody has attacked the fix yet.

## A false claim: an attempt that failed

2027-01-10. 4ba99179 redid no claim on its provider's word alone, unless the operator chose it. `TestAFalseClaimRevivesNoRejectedPayment` passed.
But a true claim from after the backup's end has the same bytes, so those were all lost, and nine tests failed, among them `TestAClaimOnlyFillsAGap`. That trades one revived payment for every honest one. 7a7ca5d8 reverts it.

Only confirmations that the sites have signed could tell the two apart. **We did not build those.** They would put a signature on every answer, and lose the claims of every client that keeps none.
They would also save nobody's money. The liar must withhold the payment that was really confirmed, which is then lost as a silent provider's is. Its payer has the coin again, and can pay the second payee in the new cluster.
So the false claim reaches no balances that silence does not. What it adds is that one payment was called rejected, and is later called confirmed. That stays open.
