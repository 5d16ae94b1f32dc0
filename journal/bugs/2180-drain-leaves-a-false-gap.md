# 2180. A plain drain makes a backup declare a false gap

Mended. 2027-01-09. An outside test of the operator's tools found it. It broke BK1, BK2 and BK5.

## How it showed

About one `drain-shard` in six under load stopped the store's time for 20 s. The backup then declared a gap, so no earlier base could be relied on.

## Cause

A removed shard's replicas stop hearing each other when they take the new map. If three had saved an entry that fewer than two had applied, the backup waited for it in vain.

## Fix

A replica takes the map that removes its shard only if it is empty or outvoted. So once three proven replicas go by that map, the log need only be stored as far as all those three, and any two replicas, have applied.

We did not go by what any two have applied, since both may lag or have restarted, and a true gap would be silent. Nor does one replica's word do: it may be empty because it has yet to get any coins.
Letting removed replicas go on hearing each other would have weakened the transport's rule that only the map admits a peer.

`TestADrainedShardLeavesAGapOnlyIfTheStoreLacksSomeOfItsWork` failed before. It also has three true gaps, which are still declared.

On real processes, in 42 drains under load, seven left such entries and none a gap.

## What is left

If only three replicas answer, and one of them has applied more than the others, the gap is still declared, since no second site can confirm that entry.

## Attack

On real processes, two replicas were paused before their shard had coins, and the backup while it worked and was drained. The backup then heard those two, which took the map, and one that had done the work. It declared the gap.
A replica that is empty only because it replays, or that has been fenced, counted among the three: see [bug 2320](2320-backup-believes-a-replaced-identity.md).
The case of an outvoted replica was only read. It goes on applying, so it would have to lag far behind its own log as well.
