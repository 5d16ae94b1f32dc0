# 1045. A build leaves out a succession that was claimed

Mended. 2027-01-10. K12 in the list of 1bac1a95, from a review.

## How it showed

In a test, the issuer claimed a lost succession as confirmed, and the operator did not choose it. The build passed, so the former issuer had the authority coin again.

## Cause

Only the two totals of the issuer's books were compared, and a succession changes neither.

## Fix

The build is refused while such a claim is unchosen, or lacks the orders before it.
A succession that nobody claims leaves no trace, so every build also demands `--issuer`, and compares it with the owner of the authority coin. 1952eb96 asked only if a surviving map expected another issuer.
An order changes nothing else that the books could show: see [901](901-lost-mint-hides-a-lost-redeem.md), which has the other options.

## Tests

`TestNoBuildLeavesOutASuccessionThatWasSeenConfirmed` and `TestABuildNoticesASuccessionThatCameWhollyAfterTheBackup`.

## Cost

A false claim holds the build up until its file is replaced. It needs both issuers' signatures.

Two lost successions that end at the same holders pass, and give nobody else a right.

## Attack

On real processes, a tester claimed a succession that no issuer had signed. It did not stop the build.

A second reader looked for a ledger that no `--issuer` can match. Every genesis has an issuer, and the plan prints the ledger's, so none was found.
