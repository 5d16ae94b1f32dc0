# 1349. The simulator gives a clone frames under the clone's own name

Mended. 2027-01-09. A fault of the simulator, and not of the product.

## How it showed

In the fresh seed 825000196, a replica refused a heartbeat under its own name. Both hosts of a moving replica had been cloned just before the map retired the old one.

## Cause

The simulator names the senders of a clone's frames by its original's map. That was a moment newer than the clone's own, and already gave the clone's name to the new host.
We first blamed the like look-up of a clone's receivers, and the seed still failed.

## Fix

Such a frame is lost. Any node but a clone that gets a frame under its own name still fails the run. The seed passes.

## Test

`TestOnlyACloneLosesAFrameUnderItsOwnName` fails without the fix. No test keeps the seed, since later changes have altered its run.
