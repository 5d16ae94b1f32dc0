# 2063. The simulator's operator overlooks a replica that has lost its log's end

Mended. 2027-01-09. A fault of the simulator, and not of the product. The fresh seed 3593953575 found it, at da506578.

## How it showed

A shard decided nothing for 30 s after the healing. Site a's disk was old, damage had cost site b the uncommitted end of its log, and site e had rebooted with its anchors in memory. So only two replicas were proven, and b could not vote.

## Cause

[The guarantees](../../docs/guarantees.md) say, as they did at 1bac1a95, that a group then waits for `kestrel vouch`. The simulator's operator gives that word if a voter has lost its disk, and told that by a change of identity.
But a replica that cannot read its promises keeps its identity until three others go on, which they could not.

## Fix

The operator also counts such a replica as lost, while the damage is on its disk and it has no vote. One whose reads were ever made to fail does not count. In the same run the word for e then ends the wait within 0.3 s, and b rejoins.

## Second reading

The reader agreed that the product was right, but found the first mend too lax: a passing read error on a reverted disk would have brought the word for good. The mend now has the two conditions that the reader asked for, and was not read again.

## Test

`TestTheOperatorVouchesBesideAReplicaThatCannotReadItsPromises` replays the seed, which failed without the fix.
