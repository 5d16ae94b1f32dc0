# 1465. `refound-map` loses a confirmed revocation if only parts of three sites answer

Mended in part. 2027-01-09. What [1120](1120-revocation-is-confirmed-too-soon.md) left of K37, from a review.

## How it showed

On real processes, three validators missed a revocation. The map was founded again from them alone.

## Cause

The revocation and the founding each counted any node at three sites, so the two sets could share no node.

## Fix

A revocation is confirmed once three replicas of some coordinator have saved it. A founding needs the copies of three replicas of every coordinator. No coordinator is ever removed, so the two always meet.
`authority finish` now waits for its revocations in the same way.

## Tests

`TestAFoundingFromPartsOfThreeSitesKeepsARevocation`.

## Cost

While no coordinator has three replicas up, a revocation acts and is not confirmed. While any lacks them, a founding needs `--without-coordinators`.

## What is left

That flag, a disk that has gone back, and a revocation that an earlier release confirmed. A restore loses one that no surviving file has, as it does a payment.

## Attack

A second reader's report: "Read in part, and not run. No flaw was seen."
