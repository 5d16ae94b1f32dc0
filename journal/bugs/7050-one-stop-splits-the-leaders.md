# 7050. One stop of a follower splits the new leaders between two sites

Mended. 2027-01-10. It cost time, and never a right answer. No release had it.

## How it showed

At the peak, `two-sites` cost 1.6 to 2.2 s in 3 runs of 17, where it usually cost 1.1 to 1.5. In those three, one group of the four was led from another site than the rest.

## Cause

A follower that lags as its leader falls silent lets the others stand first. Its measure counted every stop, and a single wait for a core was enough.
That group's leader was then 60 ms from the others, which each round of the recovery pays twice.

## Fix

The worst stop is left out. [The trace](../failover-tail.md) has the margins. `TestOnlyASecondStopCountsAgainstACandidate` holds the rule.

## What is left

A follower that really is short of cores still gives way, in its own group alone. One of 16 later runs split so, on a host that took over a core.
