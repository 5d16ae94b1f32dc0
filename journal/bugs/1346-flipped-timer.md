# 1346. A bit that flips in a timer while it is in use stops a leader's work

Partly mended. 2027-01-09. K77, which the guarantees admitted. No answer was wrong.

## Cause

A leader's timers and counters are summed between its steps, so a flip during a step passes for a change. If that put the time of the last batch far ahead, no batch was ever due again.

## Fix

A `pace.Timer` whose last time is in the future is due. That covers batches, replies and ticks, in every kind of node. `TestNoFlippedBitStopsATimer` flips each bit, and 28 of them fail without the fix.

A path that has no flights now has no bytes in flight. Of a path's numbers, only that one stopped payments (`TestNoFlippedBitOfAPathStopsPayments`, `TestAFlippedBitInTheBytesInFlightStopsNoPayments`).

## Cost

None.

## What is left

Other counters, and times that are not in such a timer. Each would need a second copy; see [bug 1171](1171-faults-of-replicas-that-stay-open.md). `TestAFlippedBitInTheBytesThatWaitIsPutRight` is expected to fail.

## Attack

A second reader read the change to timers, and found nothing.
