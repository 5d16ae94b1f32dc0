# 501. With spread leaders, one slow shard moves every coordinator

Open. 2027-01-08. No answer is wrong.

## How it showed

On [40 machines](../runs/millions.md) with ten groups of each kind, a fifth more than the top rate brought 275 elections in 40 s, and the rate fell from 850,000 a second to about 520,000.
Once less was expected of a successor, it was 69 elections, and a fall from 990,000 to 790,000. Each move can put two leaders on one host, or take a coordinator from the site that its payments are steered to.

## Cause

Two rules move a coordinator because of a shard, and take all the shards of a site along. That suits gathered leaders, which move together anyway.
With spread leaders every coordinator waits for the same slow shard, so all of them move.

1. The coordinator falls short of its usual load.
2. It waits in vain for a shard that says it is on time. That word is only about the shard's log, and a shard that is short of processor time can commit on time and still be late with its votes.

`TestOneSlowShardMovesNoOtherSpreadLeader` shows the second, in the simulator. The machines' logs do not tell the two apart.

## What was tried

We made a shortfall at other sites' shards move only those shards ("roles: a shortfall at shards of other sites moves only those shards"). The test failed as before, so the next commit took that back.
Next, a shard that coordinators at three sites blame could tell them so. At least one of those is sound, so only the shard need move.
