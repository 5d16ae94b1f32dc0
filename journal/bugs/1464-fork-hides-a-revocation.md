# 1464. A node on one side of a fork admits whom the other has revoked

Mended in part. 2027-01-09. K36 in the list of 1bac1a95, from a review.

## How it showed

On real processes, a validator had the map of a founding that failed. It served a provider that the old map had revoked since.

## Cause

A node went only by its own version, and could take none from the other side.

## Fix

It now also refuses, in memory, what another side has revoked. A copy whose signers it knows suffices, though it cannot adopt that.
The signers of an earlier epoch have been replaced, and may be a thief's. So such a revocation counts once nodes in service at two sites show it. A node asks for those as it starts, and while its epoch has one version and its own site's replica no leader.

## Tests

`TestANodeThatAFailedFoundingReachedLearnsOfARevocation` and `TestOnlyTwoSitesCanShowARevocationOfAnEarlierEpoch`.

## Cost

Such a node makes two more calls a second. Just after a founding, a validator's start may wait two seconds for a silent site.

## What is left

The map can still fork, and `refound-map` must join it.

## Attack

Nobody has attacked the fix yet.
