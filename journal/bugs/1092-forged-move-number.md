# 1092. A forged move number stops all later moves of a shard

Open. 2027-01-09. It is a part of K129, which [the design of moves](../moving-ranges.md) admits.

## How it shows

A coordinator's stolen replica orders a move with a high number. The shard then ignores every true one, so a drain never ends. `TestAForgedMoveNumberStopsNoLaterMove` shows it, and passes without the forged order.

## Why it is open

No cure was built. Bounding the step, as for terms, does not help by itself: a step of one is enough. The coordinator must also skip the number, and so give up a move whose end it has not heard.
But a shard remembers only its latest move, and may have released the ranges of the earlier one. So its report must first say which ranges it owns.

The other parts of K129, false reports that remove a shard and forged elections, were not tried.
