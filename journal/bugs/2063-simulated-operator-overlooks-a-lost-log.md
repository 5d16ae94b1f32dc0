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

The reader agreed that the product was right, but found the first mend too lax: a passing read error on a reverted disk would have brought the word for good. The mend now has the two conditions that the reader asked for.

Another reader judged that form as strict as the promises demand. The word needs damage that the simulator itself did and that is still on the disk, and the condition is tested anew each second.
It still goes only where it is true, and never to a replica with durable anchors that has had no double. The run must still settle within 30 s of the healing.
A replica that wrongly gave up over a file that a peer can supply would still fail the run, as it lost its identity.

With the condition switched off the seed stalls again. Its trace shows a barred after a clone, b without its log's end, and e unproven: the wait that the guarantees describe.

The simulator has one blind spot, which it already had beside a wiped disk. The word comes within a second, and even if three others are proven. So beside a lost disk it would not notice a replica with anchors in memory that was needlessly left unproven.

## Test

`TestTheOperatorVouchesBesideAReplicaThatCannotReadItsPromises` replays the seed, which failed without the fix.
