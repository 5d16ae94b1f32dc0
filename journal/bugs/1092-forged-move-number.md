# 1092. A forged move number stops all later moves of a shard

Partly mended, from level 2 on. 2027-01-09. It is a part of K129, which [the design of moves](../moving-ranges.md) admits.

## How it shows

A coordinator's stolen replica orders a move with a high number. The shard then ignores every true one, so a drain never ends. `TestAForgedMoveNumberStopsNoLaterMove` shows it, and passes without the forged order.

## Fix

A shard's report says how many ranges it owns. If it has passed a move's number, and owns as many as before, it has not done its part and never will. The coordinator then ends the move, and skips the number.
One order takes a shard's number only a bounded step, so the numbers cannot be used up. Bounding it alone would not have helped, since a step of one is enough.

## Cost

Five bytes in a report.

## What is left

A thief who really moves a range leaves the coordinator's table wrong, and later moves of that range are refused.
The other parts of K129, false reports that remove a shard and forged elections, were not tried.

## Attack

A second reader's report: "Only read it, for deposed leaders and new shards, and found nothing."

## The expected failure

`TestARangeThatAThiefHasMovedCanBeMovedAgain`, which passes without the forged move.
