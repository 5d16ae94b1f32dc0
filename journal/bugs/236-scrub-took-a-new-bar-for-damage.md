# 236. A replica that barred itself could report damage on a sound disk

Fixed. 2027-01-08.

## How it showed

In seed 39020026 of the simulator, a replica heard that a peer remembered its clone further along, and barred itself. A tenth of a second later it reported damage, which is an alarm. Nothing was lost.

## Cause

A bar is saved as a manifest that is not marked original. The scrub runs beside that write. If it read the new manifest between its rename and the last sync, it took it for a backup restored under the running replica.
Bars used to come only in a process's first moments, before any scrub. A clone can bar its original at any time.

## Fix

The scrub calls a manifest a copy only if it was written as an original, and is now another file.

## Tests

`TestAnOriginalThatItsCloneHasBarredFindsNoDamage` has slow syncs and a frequent scrub. It fails without the fix.

## Cost

None.
