# 1046. A restore takes its machine's clock though the logs are complete

Partly mended. 2027-01-09. K8 and K23 in the list of 1bac1a95, from a review.

## How it showed

In a test, a clock that was a year ahead put the new cluster's time there. With a true clock, time locks opened a window early, however long ago the old cluster had ended.

## Cause

The new time was always one window after the build.

## Fix

A coordinator whose log is complete admitted nothing after its end, so the new time is one window after that. A restore that takes longer than a window then has no lead at all.

## Tests

`TestWithTheCoordinatorsWholeLogsNoClockSetsTheNewClustersTime`.

## Cost

A payment that was signed during the outage may settle in the new cluster, as after any other outage.

## What is left

Logs that may lack their end, and restores that take less than a window: see [what a restore cannot know](../what-a-restore-cannot-know.md).

## Attack

Nobody has attacked the fix yet.
