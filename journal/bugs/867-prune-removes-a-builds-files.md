# 867. Pruning removes files that a build uses

Mended. 2027-01-09. It was in 1bac1a95.

## How it showed

An outside test of restores read it. A test then built from an older base and pruned, and the build could not be fetched.

## Cause

A build shares sealed outcomes with its base, and pruning knew only of bases.

## Fix

Pruning spares what the listed builds use. One that is not listed yet can still lose a file, so the first fetch checks that all are there, while the build can still be replaced.
The tests are `TestPruningSparesWhatABuildUses` and `TestABuildThatWasPrunedBeforeItWasListedIsNotFetched`.

## Cost

The files of builds that were dropped are kept too.

## The attack on the fix

An outside test built from an older base on S3, pruned and fetched, and lost nothing. Its run was probably too short to share sealed outcomes.
