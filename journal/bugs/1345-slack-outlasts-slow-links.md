# 1345. A failover is slow for half a minute after slow links

Partly mended. 2027-01-09. K97, which the guarantees admitted. No answer was wrong.

## Cause

The longest round trip faded by a tenth of a second in each second, however quick the links had become.

## Fix

It is forgotten once there has been no long one for ten seconds, as a host's noise is. `TestSlowLinksThatAreLongOverDelayNoFailover` fails without that.

## Cost

A spell of very slow links can cost a leader as it begins. That now also holds for one that comes 10 to 30 s after the last.

## The last ten seconds

Only links that freeze, and are quick in between, need so long a memory. A spell is now over after one of its own round trips, and twice the longest quick time within it, up to those ten seconds.
`TestSlowLinksThatAreJustOverDelayNoFailover` fails without that, and `TestLinksThatKeepFreezingAreAllowedForInBetween` holds the memory. The cost is that a second freeze, and not only the first, can cost a leader.

## What is left

Within one slow round trip of the spell, or up to ten seconds of repeated freezes, a dead leader looks just like the next delay. `TestLinksThatHaveJustStoppedFreezingDelayNoFailover` is expected to fail. Nothing has changed for slow disks.

## Attack

Nobody has attacked the fix yet.
