# 1345. A failover is slow for half a minute after slow links

Partly mended. 2027-01-09. K97, which the guarantees admitted. No answer was wrong.

## Cause

The longest round trip faded by a tenth of a second in each second, however quick the links had become.

## Fix

It is forgotten once there has been no long one for ten seconds, as a host's noise is. `TestSlowLinksThatAreLongOverDelayNoFailover` fails without that.

## Cost

A spell of very slow links can cost a leader as it begins. That now also holds for one that comes 10 to 30 s after the last.

## What is left

Those ten seconds. Links that freeze for seconds at a time are quick in between, and each freeze looks like a dead leader. So a group that is to keep its leader there must remember them for a while.
`TestSlowLinksThatAreJustOverDelayNoFailover` is expected to fail.

## Attack

Nobody has attacked the fix yet.
