# 1471. A new shard that first starts after `authority replace` is never founded

Mended. 2027-01-09. An outside test of the operator's tools found it. It broke C7.

## How it showed

A shard's bundles were unpacked, and the authority was replaced before its nodes had started. All five then joined as empty replicas, and the job never ended.

## Cause

The bundle's copy of the map was signed under the retired authority. The replica took the lack of a map for its word that no founder was awaited.

## Fix

A replica that a job has added, and that has neither data nor a map, waits for a map.

## Tests

`TestANewReplicaThatCannotReadItsBundlesMapWaitsForAnother`. The tester's script holds.

## Cost

Such a replica also waits on a new disk, until any node has given it a copy.

## Attack

Nobody has attacked the fix yet.
