# 1040. Four sites' kept bundles found a second ledger

Mended. 2027-01-09. K10 and K13 in the list of 1bac1a95, from a review.

## How it showed

On real processes, 500 was minted. Four sites were then installed again from bundles that were two days old, while the fifth was down. The status said that payments were settling, and the audit balanced at 0.

## Cause

Three peers may let a replica be founded, and four new installations let one another.

## Fix

Each first bundle has the time of its writing. One that is over a day old, or undated like those of earlier releases, needs all four peers. [The options](../founding-once.md).

## Tests

`TestKeptBundlesFoundNothingWhileTheFifthSiteIsAway` and `TestAnUndatedBundleFoundsANewClusterOfFiveSites`. In the run above the four sites now wait, and the fifth refuses them when it returns.

## Cost

A replica whose first start comes over a day after `init` or `restore fetch` waits while any peer is away, unless three peers of this release vote. An earlier release's `unpack` refuses the new bundles, for their file `written.txt`.

## What is left

See [1461](1461-fresh-or-very-old-bundles-found-a-second-ledger.md), which ends it with a licence.

## Attack

A tester found that `refound-map` dated its bundles too, so in a rolling upgrade the older hosts refused them. Those have no date now: `TestARestoresBundleIsDatedButNotThatOfAMapFoundedAgain`.

The tester also installed a fifth site late, after the fourth was lost. It waited for ever beside three voters. Three that vote now suffice: `TestALateSiteJoinsThreeThatVoteThoughTheFourthIsLost`.

Both mends held when the tester ran them again, as did the manual's remedy with `--from-build`. While old bundles wait for a fifth site, only the nodes' logs say why: the status asks for three sites.
