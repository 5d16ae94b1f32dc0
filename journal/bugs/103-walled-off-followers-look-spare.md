# 103. The status counts replicas as spare that no other group can reach

Open. 2027-01-05.

## How it showed

In the attack on [bug 51](51-false-status.md), a firewall parted all coordinators from a shard's replicas at the three sites that did not lead. The status said that any two sites could be lost.
When the two others were lost, payments stopped. No answer was wrong.

## Cause

Replicas report only the links within their group, and test payments try only the ways to the present leaders.

## Fix

None was tried. Every coordinator replica would have to probe every shard replica, and report which answer.

## What a user would see, and what to do

Payments stop after a loss that the status had called safe, until the sites return or the firewall is mended. After a change to a firewall, check that each host reaches the `peer_port` of every other.

## Tests

`TestNoSiteIsSparedIfOnlyItsShardsCanBeReached` is expected to fail.
