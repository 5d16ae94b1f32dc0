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

## What the next level must carry

Nothing is built. The lost span must end where the new cluster's own clocks say, and not where the build's did.

- The first checkpoint of a restored coordinator marks its span as open. An open span has every expiry from its start on, and the group admits nothing while it has one.
- A new kind of entry closes it, once three sites have given their time. It sets both log time and the span's end to the later of the build's figure, and that time plus the old lead plus a window. Groups may differ, since each payment has one home.
- Each coordinator answers from its own span. `Restore.Lost` in the map and the published keys takes the latest end, which needs a change of the map's log, and wallets must read it again at `recheck`.
- The opening then waits a window from the first start, and no longer from the build. That lengthens a restore, unless the entry keeps the build's figure when three sites' clocks have not passed it by more than the time since the fetch.

A restore of a cluster below that level keeps today's rule, or it could not be rolled back.

## Attack

On real processes, a clock before the backup's end and one between that and a claim were both refused. With the clock right, the payment survived.
