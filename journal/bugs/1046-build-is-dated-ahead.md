# 1046. A build whose clock was ahead sets the new cluster's time

Mended, with [1720](1720-restored-time-is-ahead.md). 2027-01-09. K8 and K23 in the list of 1bac1a95, from a review.

## How it showed

In a test, a build was made with a clock that was a year ahead. It was fetched even after the clock had been set right.

## Cause

The new time is one window after the build, by one clock.

## Fix

The first fetch refuses a build that is dated over a minute ahead. It can then be built again.

## Tests

`TestABuildWhoseClockWasAheadIsNotFetched`.

## Cost

None.

## Failed attempts

A coordinator whose log is complete admitted nothing after its end, so I started the new time one window after that, with no clock. Most such restores then opened no time lock early.
But a payment that was signed during the outage could settle in the new cluster, and we promise that no older payment can. It was undone.

Hosts could refuse a bundle that is dated ahead of their own clocks. By then the only fetch is spent, and `--from-build` inherits the wrong time, so the ledger could not start at all. That was not built.

## What is left

A clock that stays ahead, and time locks that open early: see [what a restore cannot know](../what-a-restore-cannot-know.md).

## Attack

Nobody has attacked the fix yet.
