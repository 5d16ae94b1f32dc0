# 1349. The simulator delivers a clone's frames to the clone itself

Mended. 2027-01-09. A fault of the simulator, and not of the product.

## How it showed

In the fresh seed 825000196, a replica refused a heartbeat under its own name. A new host had been cloned just as the map put it in service.

## Cause

The clone's map was a moment older, so it still wrote to its old host. But the simulator looks a clone's names up in its original's map, where that name was now the new host's.

## Fix

Such a frame is lost, as it would be on its way to the retired host. Any node but a clone that writes to itself still fails the run. The seed passes.
