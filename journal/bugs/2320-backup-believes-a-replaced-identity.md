# 2320. A backup counts an identity that has lost its vote

Mended. 2027-01-09. An attack on the fix of [bug 2182](2182-backup-believes-a-fenced-original.md) found it. It broke BK2 and BK5.

## How it showed

A shard's vote at site c passed to a new identity, which settled payments with a and b. The backup then reached only d, e and c's first identity.
`verify` claimed every payment. On real processes there were two ways there:

- The replica ran for a while on an empty disk, and then got its first disk and anchor back. A restore lacked 328 confirmed payments.
- A move was called off after the vote had passed, just as d was cut off and while e was down. A restore lacked 31.

## Cause

The backup learned of a lost vote only from the map, or from a clone's nonce. A new identity leaves no nonce for the old one, and in both cases the map names the old one's address.

## Fix

A replica also tells the backup its voters. Three show where the log ends only if each is a voter for itself and for the other two.
A swap needs a majority of the old voters, so one of any three of them has it. A liar can still exclude only itself.
A replica that replays its log after a restart has the voters of its checkpoint, so it does not count until it has applied what it knew to be committed.

The rule that ends a drained shard's log counted fenced replicas too. It now picks its three in the same way. Only a unit test showed that.

`TestAnIdentityThatHasLostItsVoteDoesNotShowABackupWhereTheLogEnds`, `TestAReplicaTellsABackupNotToCountItWhileItReplays` and a new case of
`TestADrainedShardLeavesAGapOnlyIfTheStoreLacksSomeOfItsWork` failed before. Both real cases now hold, and so does a control in which c keeps its identity.

## Cost

The answer to `keep-log` has one more field. Nodes of 1bac1a95 lack it, and are counted as before.
If only three replicas answer, a backup is behind while one of them replays, or has yet to learn of another's new identity.

## What is left

The voters are those of the last entry applied. If all of the three that have saved a swap have yet to apply it, the old identity counts until one does. This was only read.

## Attack

On real processes under load, a backup stayed current through two wipes, a move, a rolling restart, and a restart with two sites down. A restore from it lacked no confirmed payment.
So it was in a cluster of 1bac1a95, with two sites upgraded before the wipes and the rest by the rolling restart. Each was run once. The two first cases were not run again.
