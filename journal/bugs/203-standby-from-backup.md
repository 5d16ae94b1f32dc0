# 203. A standby that is restored from a backup votes beside its original

Fixed. 2027-01-08.

## How it showed

Site c's host dropped off the network, and kept running. A standby was restored with `tar`, and rejoined. Then d and e were cut off, and the old host came back on their side. Both sides confirmed a spend of one coin.

## Cause

A copy was barred only until its nonce committed. That nonce took nothing from the original.

## Fix

A nonce names an identity and an incarnation, and [fences](../anchors.md) every other incarnation. The candidate checks that, so the original need not have heard of it.

## Tests

`TestARecoveredCloneFencesItsOriginal` and `TestAReplicaAndItsCloneNeverBothCount`. The scene `standby-from-backup` of `TestAnAccidentCostsNoPayment` has it on real processes.

## Cost

While both run and are heard, each displaces the other in turn.
