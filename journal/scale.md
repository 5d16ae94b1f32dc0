# A million payments a second

## The problem

The aim is 1,000,000 `retail` payments a second for two minutes with a p99 under 500 ms, and that a core should do at
least 80% as much in the largest cluster as in the smallest. Each machine had four cores and ran one validator, one
coordinator replica and one shard replica.

The first try, on 200 cores, held a million for ten seconds with a p99 of 493 ms. The ten machines of the leading site
were at 88% and the median machine at 50%.

## Options, at 1,000,000 a second on 200 cores

| design | seconds | p50, ms | p99, ms |
|---|---|---|---|
| leaders gathered, fixed beats | 10 | 229 | 493 |
| leaders spread, fixed beats | 15 | 269 | 611 |
| gathered, beats that lengthen with the number of peers (kept) | 15 | 224 | 390 |
| the same, held | 120 | 218 | 374 |

One run each. We expected spreading to win, since it evens out the machines. It did not raise the ceiling, which was
1.0 to 1.05 million either way, and it added its usual wait: at 170,000 a second, a p50 of 191 ms against about 125.
The five load generators were near their own limit above a million, so the ceiling may partly be theirs.

With ten groups of each kind and fifty validators, a coordinator's leader could send 10,000 replies a second.
[The simulated world](many-groups.md) had shown this mesh growing as the square of the cluster. A beat now lasts
2 ms for each peer that it sends to (0.4 ms for replies, 1 ms at a shard), up to 25 ms. Clusters of up to five groups
of each kind and two validators a site are unchanged.

## Each core does less in a larger cluster

| cores | highest step with a p99 under 500 ms | a second for each core | against the smallest |
|---|---|---|---|
| 40 | 300,000 | 7,500 | |
| 80 | 500,000 | 6,250 | 83% |
| 120 | 700,000 | 5,830 | 78% |
| 200 | 1,000,000 | 5,000 | 67% |

**The aim of 80% is missed.** Steps were 10 s long and 50,000 to 100,000 apart, and 300,000 had a p99 of 512 ms in one
run and 386 in another, so each figure is good to about 10%. The first two rows are from before the longer beats,
which hardly apply to them.

Three things grow. A payment with four coins touches 1.9 of two shards but 3.4 of ten, and each shard that it touches
logs, votes and resolves a share. A validator's batch of signatures is smaller, since the rate for each machine falls. And
the mesh is thinned, not removed. We did not measure how the loss divides among them. Fewer, larger machines would ease
the last two.

## Larger machines

So we tried machines of eight cores, each with one validator and one or two replicas of each kind. Steps were 7 or 8 s.

| commit | cores | groups of each kind | highest step with a p99 under 500 ms | for each core |
|---|---|---|---|---|
| 931e53c | 40 | 2 | 300,000 | 7,500 |
| 931e53c | 160 | 8 | 1,000,000 | 6,250, or 83% |
| 931e53c, and an earlier build | 160 | 4 | 900,000 twice; one run stumbled on reaching 800,000 | 5,625, or 75% |
| dd73b2a | 40 | 2 | 300,000, 200,000, 275,000 in three clusters | 5,000 to 7,500 |
| dd73b2a | 200 | 10 | 600,000 | 3,000 |
| b81eb9b, on new machines | 200 | 10 | none, when begun at 600,000; 600,000, when begun at half that | 3,000 |
| 931e53c, on those same machines | 200 | 10 | 600,000 | 3,000 |
| 40cc2e3 | 360 | 9 | 1,000,000 for two minutes; no more was offered | |

One pair reached 83%, for 7 s. We do not count that as meeting the aim, since an hour later larger clusters did far worse.
We feared that our own changes had done it, but the older code gave out at the same step. Under more it fell to 190,000 a
second, where the newer kept 600,000 to 840,000.

Two things limit a core's work, and neither is the cores: the leading machines were a quarter to a third idle.

- **What a leading machine can send.** It sends every log four times. The one thread of its tunnel was at 75 to 90% whenever
  a cluster was near its limit, at any size.
- **The slowest leading machine.** Nearly every payment needs several leaders, so a cluster runs at the pace of its worst. The
  hosts took up to 20% of a leading machine's time in the later runs, and a larger cluster is likelier to have such a machine.
  Handing over [when a machine limps](bad-seconds.md) moved three groups in one such run, which did not save it.

Followers could pass the log on to each other, which would halve what a leader sends. That puts a second machine in the way of
every commit that a failure leaves to the far sites, and was not built.
