# 501. With spread leaders, one slow shard moves every coordinator

Mended for a slow shard. 2027-01-08. No answer is wrong.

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

## Fix

| change | that test |
|---|---|
| A shard is on time only if its leader also reads its heartbeats on time. Spread shards follow no coordinator, and a coordinator stays if only shards held it back. | fails |
| A log is on time within 300 ms, where it had 400. | passes; once the windows had changed, 2 of 3 seeds failed |
| A leader that was late stays so for a second. We took this back, since one that stalled each second could never be blamed. | 1 of 3 seeds fails |
| **Instead, a shard may be silent for twice the time that its votes have been taking.** That was 1.3 s, against a fixed limit of 375 ms. | 6 of 6 seeds pass |

## What is left

On one machine, five spread groups of each kind were offered 250,000 a second, which starved all nodes of cores. After 8 s each coordinator blamed every shard, and there were 18 elections.
A shortfall at three sites now moves nobody, since one of them is sound. We did not repeat that run, and no test holds that rule.
A coordinator whose own log falls short still hands over, and followers still evict a leader that is far slower than they are.
