# 1348. A candidate is sent the same entry again and again, and declines it each time

Mended. 2027-01-09. No answer was wrong.

## How it showed

In CI, seed 2 of `TestDoubtEndsInTimeAfterALateReturnWithScarceProcessors` left doubt for 30.1 s. One shard's election took nine seconds.

## Cause

Its last leader had logged all the orders that awaited it as one entry, which took a replica 1.5 s to read. A candidate lacked that entry, and three peers offered it five times in all.
A candidate declines every offer, so it went on lacking the entry, and did little but read it.

## Fix

A replica that is asking for votes is offered nothing. `TestACandidateIsOfferedNoEntries` fails without that. That seed's doubt now lasts 22.6 s, and the longest of the ten 23.9 s.

## Cost

A candidate that has lost gets its first offer only once a heartbeat has said so.

## What is left

The simulator does not shrink a shard's bound on one entry with its other limits, so its largest entries take far longer than real ones would.

## Attack

Nobody has attacked the fix yet.
