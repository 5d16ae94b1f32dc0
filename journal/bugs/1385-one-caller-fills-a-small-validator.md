# 1385. One caller can use up a small validator's memory

Mended for one caller. 2027-01-09. K48, from a review.

## How it showed

By reckoning: one caller may hold 900 MiB, which the collector can double, whatever memory the validator has.

## Cause

The bounds were constants.

## Fix

Below 4 GiB, in the cgroup or the host, a caller's connections and calls are bounded in proportion. What it is sure of stays, so many callers together can still hold what the manual says.

A provider that steers everything to one coordinator is refused before any that sends less, which `TestCoordinatorsOverloadFallsOnTheBusiestProvider` shows.

## Tests

`TestOneCallerCannotUseUpASmallValidatorsMemory`, which counts and does not measure.

## Cost

At 1 GiB a provider may have 128 connections and 1,024 calls.

## Attack

A second reader's report: "Read, and not run. No flaw was seen."
