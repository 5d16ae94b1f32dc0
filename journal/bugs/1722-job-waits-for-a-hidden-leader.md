# 1722. A job waits for a leader that the map cannot reach

Mended. 2027-01-09. What [883](883-one-node-holds-up-a-job.md) left, from an outside test of the core.

## How it showed

A drain never ended while the coordinator's leader was cut off from all five replicas of the map.

## Cause

The job needs that leader's report. Only the map changed its leader, which could not help.

## Fix

A leader makes way if a job needs its word, and no replica of the map has asked for its report in 20 s.

## Cost

If the map loses its majority during a spread or a drain, those groups change their leaders for nothing. Each replica doubles its wait after each time.

## Test

`TestADrainEndsThoughNoReplicaOfTheMapReachesTheCoordinatorsLeader`. Its first form often passed without the fix, since the leader left for the preferred site anyway.

## Second reading

It was only read, and nothing was found.
