# 1720. A restored cluster's time is ahead of its hosts'

Mended. 2027-01-09. What [1300](1300-time-locks-after-a-restore.md) and [912](912-restore-with-a-wrong-clock.md) left of K23 and K8, from reviews. It broke RT1 and S8.

## How it showed

After every restore, deadlines passed up to a window early. A build by a clock that was a year ahead put the cluster's time a year ahead.

## Cause

The new time must be past every expiry that the old cluster could have admitted. Coordinators started at that time whatever their own clocks said.

## Fix

The restore has a time at which it opens, and a coordinator is founded only once its host's clock has reached that. A group needs three founders, so the hosts outvote the machine that built.
`restore fetch` ends at that time too, so a script that starts the nodes afterwards finds them ready as soon as before.

A build that is dated far ahead would then never start, and `--from-build` cannot lower its time, since its outcomes are sealed up to that. So `--instead-of` builds the old ledger again. It needs `--now`, and the first build's date to be in the future, since that build can then have settled nothing.

The other way was to start at once, and hold the time still until the hosts reach it. That costs no wait, but released wallets work out a lead from the time's running at nine tenths, and it does nothing about a wrong clock.

## Cost

The outage lasts until one window after the build, which is five minutes by default. Carrying the bundles to the hosts counts towards that. Each test that restores real processes takes that much longer.
A false `--instead-of` is one more way to two ledgers, as a false `--destroyed` is.

## What is left

If the old cluster seems to have been over a window ahead, the new one keeps that lead. A slow clock on a backup of 1bac1a95 [looks the same](1469-backups-clock-sets-the-restored-time.md).
The hosts cannot tell a build whose clock was behind from one that was started late. If nothing else contradicts that clock, lost payments are called expired (`TestAClockThatIsBehindCallsNoLostPaymentExpired`).

## Tests

`TestNoDeadlinePassesEarlyAfterARestore`, `TestAClockThatIsAheadDoesNotSetARestoredClustersTime`, `TestARestoredClusterOpensWithNoLead` and `TestOnlyABuildThatIsDatedAheadCanBeReplacedAfterItsFetch`.

## Second reading

`--instead-of` was read, and not run with a wrong clock. Two suspicions are untested. `--now` tolerates five minutes, and a build counts as ahead after one, so with a short window a slow clock could replace a build that has run. And a build that was made `--from-build` of one that is ahead seems to have no way to be replaced.
