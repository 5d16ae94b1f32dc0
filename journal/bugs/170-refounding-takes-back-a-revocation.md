# 170. Founding the map again takes back a revocation that nearly every node has saved

Mended. 2027-01-06.

## How it showed

A tester of the operator's tools found it, with real processes. The map still works, and one node hangs. One operator runs `refound-map`, which waits two seconds for that node.
Meanwhile another revokes a provider. The revocation is confirmed, and 19 of 20 nodes save it. The new map lacks it, and the provider pays again.

## Cause

The command read the nodes' copies, and later replaced them. Nothing stopped the old map in between, and a later epoch replaces any version of an earlier one.

## Fix

The command now reads the copies a last time with the credential of a replica of the next epoch. A node that is asked by such a replica raises a fence before it answers:
for a minute it takes no more versions of the old epoch, and signs none. A replica confirms a change only from its own copy, so whatever a node that answered has confirmed or acted on is in the new map.
The command gives up if it has not handed out the new map within half of that minute.

Only the offline authority can issue that credential. If an operator's were enough, a thief could use the fence to put off its own revocation.

We considered two other ways. Reading the copies again only narrows the gap. And if a node refused an epoch that lacks one of its revocations, a node that was away during the founding could never follow the map again.

That first fix left a gap of a tenth of a second if the command could not reach the leader's site. The followers had signed a version, but only the leader had the signatures.
So a replica now remembers the latest version that it has signed. That version still passes its fence, and the replica spends up to a second fetching it from the others before it answers the command.

A change can still be lost if no node that answers has a copy of it or can fetch one, which is the limit that docs/changing.md states. The fence is kept in memory, so a node that restarts during the command counts as one that did not answer.

Bugs [186](186-failed-founding-takes-effect-later.md) and [188](188-fence-holds-back-a-revocation.md) later changed this. A node now does refuse an epoch that lacks one of its revocations, and the fence stops only the signing.

## Tests

`TestFoundingTheMapAgainTakesBackNoRevocationThatWasConfirmed` runs the command against real processes, and fails without the fix.
`TestAMapThatTheNextEpochHasReadSignsAndConfirmsNothing` and `TestOnlyTheNextEpochRaisesAFenceAndItEnds` cover the fence, and `TestAReplicaShowsTheNextEpochAVersionThatItHasOnlySigned` fails with the first fix alone. With the fix, the revocation in the tester's case stays, and the provider is refused.

## Cost

The command asks every node once or twice more, which takes two seconds each time if a node hangs. If it fails after that, the old map takes no change for a minute. No format changes.

## Attack

A tester of the operator's tools ran two foundings at once, which showed [bug 173](173-two-foundings-both-succeed.md).
That tester also found the gap that is told above, in 2 of 4 runs. With its fix, no revocation was lost in four runs of that case.
