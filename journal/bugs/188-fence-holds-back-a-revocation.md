# 188. After a founding is given up, a confirmed revocation has no effect for a minute

Mended. 2027-01-06.

## How it showed

A tester of the operator's tools found it, with real processes. Three replicas of the map hang. The operator starts `refound-map`, interrupts it, and restarts them. They confirm a revocation, but the provider pays for another 56 seconds.

## Cause

The fence of [bug 170](170-refounding-takes-back-a-revocation.md) kept every node that had answered the command from taking a version, even one that three replicas with no fence had signed.

## Fix

The fence now only keeps a replica from signing a version, or collecting its signatures. Every node takes one that three sites have signed. If the founding goes on, such a node refuses the new map for lacking it ([bug 186](186-failed-founding-takes-effect-later.md)).

## Tests

`TestAFenceKeepsNoSignedRevocationFromANode` fails without the fix. In the tester's case, the provider is now refused at its first try.

## Cost

If three old replicas work and the command cannot reach them, a change that they make meanwhile can mean that the command must be run again.

## Attack

A second tester read the fix, and failed a founding in several runs in which the old map still worked. Where a drain was under way, the old map finished it once the minute was over. Nothing was found.
The tester did not try a change by three old replicas that the command cannot reach.
