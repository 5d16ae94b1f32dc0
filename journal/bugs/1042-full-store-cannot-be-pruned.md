# 1042. A full store cannot be pruned

Mended. 2027-01-09. Found by an outside test of the operator's tools.

## How it showed

A backup filled its file system. `backup prune` failed for lack of room and removed nothing, so no later payment was backed up.

## Cause

Pruning writes its mark before it removes anything.

## Fix

If the mark does not fit, pruning removes needless objects, oldest first, until it does. Any other refusal still removes nothing. S3's answers for a full store or quota count too, which has not been tried on a server.

## Tests

`TestAFullStoreCanBePruned`. The tester's script now holds.

## Cost

A kill before the mark fits leaves a damaged old base, of which `verify` complains until the next pruning.

## Attack

Where removing frees no room, as under a snapshot, all needless objects go and the mark still does not fit. The old bases then look damaged until the next pruning. The error now says so.
