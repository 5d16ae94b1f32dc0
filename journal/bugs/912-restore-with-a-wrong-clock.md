# 912. A restore believes its machine's clock

Mended, except in a trial. 2027-01-09. K8 in the list of 1bac1a95.

## How it showed

A review of the restore left it open. With the clock between the backup's end and the true time, true claims were refused as too late, and the new cluster called those payments expired.

## Cause

The latest expiry that the old cluster could have admitted is worked out from that one clock.

## Fix

A build is refused while any claim that a provider saw confirmed is too late, unless the logs are complete. The message names both causes: the clock, or a false claim.
The test is `TestAClockThatIsBehindCostsABuildNoClaim`. Taking the claim's time instead would let one provider push the new cluster's clock ahead.

## Cost

A provider's false claim holds the build up until its file is replaced or taken away.

## What that left

A clock that is ahead is [outvoted by the new hosts](1720-restored-time-is-ahead.md). One that was behind went unnoticed if nobody claimed a later payment, and too few other clocks [contradicted it](1462-build-does-not-use-all-its-evidence.md).

## The cure

2027-01-10. The hosts cannot tell a build whose clock was behind from one that was slow to be installed. The build's machine can, once it hears them: it knows by its uptime how long ago the build was, even if its clock has been set since.
So [the licence](../founding-once.md#the-licence) takes that age from the middle one of the sites' clocks, and is refused if the build's date is over a minute earlier. After a reboot there is no age.
In both cases the operator may say when the old cluster had stopped, and the date must not be before that. Otherwise a build from that build has a second lost span, which covers the rest. A build that lost nothing is not checked.

| option | why not |
|---|---|
| An open span, which an entry closes by the new cluster's clocks, at level 3. This was our plan. | Every restore would wait a window from its first start, and not from its build. It would not help a cluster below level 3. |
| The same, with no wait. | The new cluster's own payments that expire early on would be called lost. |

The tests are `TestAClockThatIsBehindCallsNoLostPaymentExpired` and `TestABuildWhoseClockWasBehindGetsNoLicence`. A trial has no licence, and so no such check.

## Attack

On real processes, a clock before the backup's end and one between that and a claim were both refused. With the clock right, the payment survived.
Nobody has attacked the cure yet.
