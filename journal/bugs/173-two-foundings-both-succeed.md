# 173. Two foundings of the map at once both succeed, and a revocation then has no effect

Mended. 2027-01-06.

## How it showed

A tester of the operator's tools found it, with real processes, while attacking the fix for [bug 170](170-refounding-takes-back-a-revocation.md). One node hangs, and two operators run `refound-map` a second apart.
Both succeed, with different maps of one version. The nodes have the first, and the replicas of the second are started. They confirm a revocation that no validator takes, so the provider still pays. The status does name the cause.

## Cause

A node that was handed a copy answered that all was well if the signatures were good, even when it kept a rival. So the second command counted five sites, though no node had taken its map.

## Fix

A node that keeps another version now says so. A site counts only if some node there took the new map and none kept another, and the command writes no bundles without three such sites.
Any two sets of three share a site, so at most one of two rivals succeeds, provided that both reach some one node there. The other is told to run the command again, which begins a later epoch that replaces both.

We did not let one node's refusal fail the command, since a thief with one node could then prevent a founding. So if the rivals cross within milliseconds, nodes at up to two sites may keep the loser's map until the command is run again. The status names them.

## Tests

`TestASiteWhereANodeKeepsARivalMapHasNotTakenTheNewOne` fails without the fix. With the fix, the second command in the tester's case fails, and a revocation through the first one's replicas shuts the provider out.

## Cost

None. The admin port may now answer a copy with 409.

## Attack

The tester who found it ran the case twice more on real processes with the fix, and the second command failed both times. In the run that went on to start the first command's replicas, a revocation took effect.
