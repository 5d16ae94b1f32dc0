# 912. A restore believes its machine's clock

Partly mended. 2027-01-09. K8 in the list of 1bac1a95.

## How it showed

A review of the restore left it open. With the clock between the backup's end and the true time, true claims were refused as too late, and the new cluster called those payments expired.

## Cause

The latest expiry that the old cluster could have admitted is worked out from that one clock.

## Fix

A build is refused while any claim that a provider saw confirmed is too late, unless the logs are complete. The message names both causes: the clock, or a false claim.
The test is `TestAClockThatIsBehindCostsABuildNoClaim`. Taking the claim's time instead would let one provider push the new cluster's clock ahead.

## Cost

A provider's false claim holds the build up until its file is replaced or taken away.

## What is left

If too few other clocks [contradict it](1462-build-does-not-use-all-its-evidence.md):
A clock that is ahead is [outvoted by the new hosts](1720-restored-time-is-ahead.md). One that is behind goes unnoticed if nobody claims a later payment, and those are then called expired, and not lost.

## Attack

On real processes, a clock before the backup's end and one between that and a claim were both refused. With the clock right, the payment survived.
