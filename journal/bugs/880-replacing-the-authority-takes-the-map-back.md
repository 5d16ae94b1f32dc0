# 880. Replacing the authority takes the map back to an old version

Mended. 2027-01-09. It is X1 in the list of bugs at 1bac1a95, and broke CT5, SE5, C5 and B1.

## How it showed

An outside test of the operator's tools followed "Replacing it at once" in a cluster that had drained a shard. There was no fault. Every node came back with version 271 of 293, and stayed there, so no provider could get a credential.
The status advised `refound-map`, which made the old version the true one: a revoked provider was admitted, and the coins of a newer coin key could not be spent.

## Cause

After a replacement no node can read its copy, so each takes the first version that is signed. The map's replicas signed, and collected signatures for, whatever version they had reached while replaying their logs.
From that version the true one seems to remove a shard, and a signer then wants the word of replicas that are long gone. `refound-map` looked only at signed copies.

## Fix

- A replica signs and collects nothing until it has caught up, and then signs no version before the one at which it did (`Keeper.current`). That holds whatever its own copy is, so it covers a site that returns from a rotation too.
- `refound-map` asks the replicas what they have applied. It founds the map from a later, unsigned version if three agree on it and the groups bear it out. For a removed shard, the others' leaders must own every range.
  If they do not bear it out, or if it would lose a revocation, a coin key, the level or the need for stamps that even one replica has applied, it refuses and lists those. `--drop-unsigned` overrides that.
- `authority reissue` on the old version may have put a new credential for a revoked provider into the log. The founding revokes it.

So a cluster that 1bac1a95 left stuck is mended by restarting the map's replicas with this release, and running `refound-map`. With the old replicas the command refuses, and says so.

Our first fix went only by the replica's standing. The new host of a move has none until the map has put it in service, so with two sites lost that version lacked its third signature. `TestTheMapSurvivesTheLossOfTwoSitesInTheSwapOfItsOwnReplica` showed that, and a replica that votes now counts as caught up.

We did not have `authority replace` sign the copy in `--map`: that may be any node's, and so old, and the flag is optional. Nor do signers take the ranges in place of a shard's own word, which would weaken C3.

**What is left.** A cluster whose map 1bac1a95 has already founded again from the old version has no replica that knows better. Its revocations and coin key must be set again by hand, and no command removes its dead shard.

## Tests

`TestNoVersionIsSignedThatReplicasOnlyPassAsTheyReplay`, `TestFoundingTheMapAgainMendsNodesThatWereGivenAnOldVersion`, `TestFoundingTheMapAgainDropsNothingUnasked`, `TestAnUnsignedVersionNeedsTheWordOfThreeReplicas`
and `TestARevokedProviderKeepsNoCredentialThatAnOldVersionEarnedIt`. The tester's script holds through five replacements.

## Cost

After a restart, a replica signs only once it has heard a leader. Founding the map again after a leader acted on false reports now needs `--drop-unsigned`.

## Attack

A second tester repeated the replacement, and mended a cluster that 1bac1a95 had left stuck. But the fix had made a new hang. If the map had lost its majority too, nothing was ever signed under the new authority, so `refound-map` had no copy to start from.
It now asks the nodes for the files that they saved under the retired authority, and judges those as it does any copies. We did not start from what the replicas had applied, since without a leader they may not have replayed their logs.
The status is critical meanwhile. The tests are `TestAMapWithNoMajorityIsFoundedAgainUnderANewAuthority` and `TestNothingSettlesWhileNoValidatorHasAMap`.
