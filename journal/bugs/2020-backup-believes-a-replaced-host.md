# 2020. A backup counts a host that has lost its vote, and calls itself current

Mended. 2027-01-09. An attack on the fix of [bug 1900](1900-backup-believes-unproven-replicas.md) found it. It broke BK2 and BK5.

## How it showed

A shard's vote passed to a new host at site c, and the map's replicas crashed before they recorded that. Payments went on at a, b and the new host, which were then lost.
The backup heard d, e and the old host, which were all proven and all behind. `verify` claimed every payment, and a restore lacked about 140. That held whether or not the old host had seen the swap.

## Cause

One of any three voters has every committed entry. But the backup asks the hosts that the map names, and the vote moves before the map does.

## Fix

A site does not show where the log ends while the map says that its replica is swapping. When the backup learns of a swap or a new host, it also takes back what it has concluded since its last map was known to be current.
We did not ask the replicas who votes, since all three may be too far behind to know. So no message changes, and nodes of 1bac1a95 are covered too.

`TestAHostThatMayHaveLostItsVoteDoesNotShowABackupWhereTheLogEnds` failed before. Both cases now hold on real processes, and so does the control without a move.

## Cost

During a swap a backup needs three of the other four sites, or it says that it is behind. It goes on copying.

## Attack

A second reader went through answers in flight at a swap, a restart of the backup, and a map that is away, and found no fault. The case that first showed it holds on real processes after the later changes.
The same mistake was there for clones: see [bug 2182](2182-backup-believes-a-fenced-original.md).
One lead was only read. A swap may be called off after the vote has passed, if the new host does not answer the map. If two sites then miss that map and settle with the new host, the backup counts the old one again.
It later showed on real processes, and is [bug 2320](2320-backup-believes-a-replaced-identity.md).
