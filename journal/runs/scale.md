# Large clusters

2027-01-04, from a7eddbe to a48e77f. A record of runs of the first version. No later version has been run at these sizes on real machines.

The first part looked for limits in the simulator, and the second on separate machines. [The cluster can now grow](../moving-ranges.md), and [holds fewer connections](../connections.md#connections-that-follow-the-traffic-and-the-path).

## Hundreds of groups, and what would limit 1,000 machines

2027-01-04, from a7eddbe to 3fd2087.

### The problem

A few groups carry the payday peak. Before hiring machines for more, we wanted to know cheaply
whether a payment costs more in a large cluster than in a small one.

### In the simulated world

```
go test ./internal/lab/scale -bench Groups -benchtime 1x
```

This runs the production routers, coordinators, shards and Raft on the reference latencies, with
5,000 payments a second for each group, two inputs and two outputs each. Frames and bytes are exact.
CPU is from one run on a busy machine. It includes the simulator and leaves out signatures, TLS and
the kernel, so only its trend means anything.

| groups | 10 | 50 | 200 |
|---|---|---|---|
| coordinators, shards, validators in all | 3, 7, 5 | 15, 35, 25 | 60, 140, 100 |
| payments a second | 50,000 | 250,000 | 1,000,000 |
| idle: frames a second for each group | 123 | 123 | 123 |
| idle: ms of CPU a second for each group | 0.4 | 0.5 | 1.2 |
| frames a payment: within groups | 0.29 | 0.29 | 0.29 |
| frames a payment: coordinators and shards | 0.08 | 0.42 | 1.68 |
| frames a payment: validators and coordinators | 0.11 | 0.51 | 1.26 |
| bytes a payment between sites | 1,349 | 1,387 | 1,485 |
| CPU, µs a payment | 55 | 67 | 134 |

Every payment was confirmed at every size. An idle group sends the same whatever the cluster's size,
and so does Raft under load. What grows is the talk between roles: on each beat of 10 ms, every
coordinator has something for every shard. That is 200 × coordinators × shards frames a second,
whatever the rate, and at 200 groups an `Orders` is down to about five hashes. Its horizon then
costs more than its content: `Shard.close` was 17% of the profile. Some of the rise in CPU is only
1,000 replicas sharing one core's caches.

Reading the leader's code for the same habit found two walks over all the shards, one for each
receipt and one for each payment that adds coins. Commit `fe024a0` removes both. Neither was
large in the profile, and the table is from before it.

### On real processes

```
kestrel-lab bench --local --wan reference --workload retail --rate 50000 --duration 5s --coordinators 3 --shards 7 --json
```

The same load on more and more groups, at commit `757e94a`, three runs on a quiet 32-core machine:

| coordinators, shards | p99, ms | server CPU, µs a payment | cores |
|---|---|---|---|
| 1, 2 | 166, 159, 173 | 121, 122, 123 | 6 |
| 3, 7 | 170, 177, 166 | 302, 311, 293 | 15 |
| 6, 14 | 240, 234, 218 | 428, 413, 427 | 21, with the machine nearly full |

This is the cost that the simulator hides. A group that has any work at all beats, and the wake-ups
and fsyncs of its five replicas came to over a core for each group added between the first two rows.
That is linear, but it is paid whether the group is full or not.

### What would limit 1,000 machines

That is about the largest size above, with a machine for each replica. These are reckoned, not measured.

1. **Bandwidth out of the leading site.** Gathered leaders send about 1,200 bytes for each payment:
   50 Gbit/s at five million a second. [Spreading them](../leader-placement.md#leaders-gathered-at-one-site-or-spread-over-five) cuts that to a quarter.
2. **The mesh of frames.** Each coordinator's leader handles 28,000 frames a second to and from 140
   shards. A small frame costs [about 12 µs](../connections.md#the-link-between-sites) at its two ends together, so the mesh takes 20
   cores in all, and a sixth of a core at each such leader. At 85,000 payments a second for each
   coordinator that is 4 µs a payment, and bearable. It grows with the number of shards, to more than a core at
   each leader by 1,000. The cures are a longer beat, which every payment waits for and which has
   [since been built](#a-million-payments-a-second), or a relay that merges the orders of several coordinators, which has not.
3. **Connections.** So that a failover waits for no handshake, each coordinator replica stays
   connected to all 700 shard replicas and every validator: 210,000 pairs of coordinator and shard
   replicas, and some thousands of sockets for each coordinator, many probed once a second. A site that
   returns dials its share all at once. This is the limit that the simulator cannot show, and the one we
   would expect to meet first.
4. **The slowest group.** A payment waits only for its own shards, but a batch is finished only when
   all of its shards are, and an audit needs every group. With 200 groups, one that is
   failing over is an everyday state. Batches then stay open, and every horizon lists them.
5. **Growing.** The numbers of coordinators and shards are fixed in genesis, at most 4,096 of each.
   A group cannot be split.

So use as few groups as carry the load, and give them larger machines before adding more.

## A million payments a second

2027-01-04, from 475fb4e to a48e77f.

### The problem

The aim is 1,000,000 `retail` payments a second for two minutes with a p99 under 500 ms, and that a core should do at
least 80% as much in the largest cluster as in the smallest. Each machine had four cores and ran one validator, one
coordinator replica and one shard replica.

The first try, on 200 cores, held a million for ten seconds with a p99 of 493 ms. The ten machines of the leading site
were at 88% and the median machine at 50%.

### Options, at 1,000,000 a second on 200 cores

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
[The simulated world](#hundreds-of-groups-and-what-would-limit-1000-machines) had shown this mesh growing as the square of the cluster. A beat now lasts
2 ms for each peer that it sends to (0.4 ms for replies, 1 ms at a shard), up to 25 ms. Clusters of up to five groups
of each kind and two validators a site are unchanged.

### Each core does less in a larger cluster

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

### Larger machines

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
