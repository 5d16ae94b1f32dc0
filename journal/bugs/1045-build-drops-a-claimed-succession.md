# 1045. A build leaves out a succession that was claimed

Partly mended. 2027-01-09. K12 in the list of 1bac1a95, from a review.

## How it showed

In a test, the issuer claimed a lost succession as confirmed, and the operator did not choose it. The build passed, so the former issuer had the authority coin again.

## Cause

Only the two totals of the issuer's books were compared, and a succession changes neither.

## Fix

The build is refused while such a claim is unchosen, or lacks the orders before it.

## Tests

`TestNoBuildLeavesOutASuccessionThatWasSeenConfirmed`.

## Cost

A false claim holds the build up until its file is replaced. It needs both issuers' signatures.

## What is left

A succession that nobody claims: see [what a restore cannot know](../what-a-restore-cannot-know.md).

## Attack

On real processes, a tester claimed a succession that no issuer had signed. It did not stop the build.
