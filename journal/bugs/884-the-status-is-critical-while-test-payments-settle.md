# 884. The status is critical while its own test payments settle

Mended. 2027-01-09. It is X35, and part of K31, in the list of bugs at 1bac1a95, and broke A2.

## How it showed

In an outside check of the core, two sites lost their large packets. Every payment settled through the other three, and five statuses of five were critical. So were some just after two sites returned.

## Cause

Failures at two sites were critical unless those heard no leader. And one validator's failure cancelled all the others' word that test payments settle, so replicas that were only hidden from the status, or whose reports were late, made "No majority".

## Fix

Test payments that settle at two sites outweigh failures elsewhere, for both verdicts. One site's word still counts only if nothing contradicts it, since it may be a thief's. A replica that seems to lag then counts as a voter, though not as spare.

A5 says that `settling` is false if payments fail at two sites, and A2 that the level is degraded while payments settle. They disagree here, and we kept A2, as the code already did for two sites that are cut off.

**What is left** of [150](150-false-alarm-on-a-slow-network.md) and 698 is any case in which the test payments themselves fail, or are late, at four sites while payments settle. Neither of their sightings was reproduced.

## Tests

`TestTheStatusIsNotCriticalWhileTestPaymentsSettleAtTwoSites`.

## Cost

Thieves of validators at two sites could make a stoppage read as degraded. The refusals would still be listed.

## Attack

The first tester's plan now gives three degraded statuses of three. A second tester found that this fix let `--may-reboot` leave one working validator, which only the false "critical" had prevented. That is mended in 881.
