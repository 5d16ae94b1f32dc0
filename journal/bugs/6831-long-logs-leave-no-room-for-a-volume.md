# 6831. Long logs leave no room to bind a volume

Mended, but for small disks. 2027-01-10. A second reader found it by reading, before any release. No disk was filled to show it.

## Cause

While a site is away, each replica may keep 8 GiB of log or more, until only 4 GiB of its disk are free. It looks at that room only after a checkpoint.
But a coordinator that binds a volume writes up to 4 GiB at a stroke, a host may have five, and every site binds the same volume at the same entry.
So during a long absence the disks of all remaining sites could fill together, though they had the room that the manual asks for. Their nodes would stop, and cut their logs as they started again. No payment would be lost.

## Fix

A long log leaves a volume's room for each coordinator of its host, beside the 4 GiB. The test is `TestALongLogLeavesEachCoordinatorOfItsHostRoomToBindAVolume`.

## Cost

A coordinator's host with little free room keeps a shorter log, so a returning replica needs a checkpoint sooner.

## What is left

It never leaves more than a quarter of the disk, as before, so that a small disk still keeps the log for a replica that is fetching ([1162](1162-slow-replica-never-gets-ahead.md)). That is too little on a disk of under 16 GiB for each coordinator.
