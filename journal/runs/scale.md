# Large clusters

2027-01-05, from a7eddbe on. Current, as a record of runs.

The first two parts are of the first version, in the simulator and on separate machines. [The third](#the-second-version-at-scale) is of the present one. [The cluster can now grow](../moving-ranges.md), and [holds fewer connections](../connections.md#connections-that-follow-the-traffic-and-the-path).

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
   50 Gbit/s at five million a second. [Spreading them](../earlier-leader-rules.md#leaders-gathered-at-one-site-or-spread-over-five) cuts that to a quarter.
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

## The second version at scale

2027-01-05, from 44ce921 on.

### The mesh, simulated

At 44ce921, `BenchmarkGroups` gave 0.42, 0.59 and 0.66 frames a payment with 50, 250 and 1,000 replicas. That is 1.6 times, and the aim is 2.
An idle group sent 51 to 56 frames a second at every size. [Connections](../connections.md#connections-that-stand-by-follow-the-traffic) now follow the traffic too.

### How the runs were made

The load was `retail`, on the `reference` network with its 0.1% loss, and with **packets of up to 60,000 bytes**. The clusters had 5 to 36 million coins.
Each site had its own load generators, whose cores are not counted. Every machine's traffic went through a tunnel that uses one of its own cores at most, and
the hosts took up to half of the worst machine's processor time in a step. The rate rose in steps of 2 to 7 s. Each figure is one run. No answer was wrong, and every audit balanced. The first run on 400 cores was stopped before its audit.

### A rehearsal

This was 15c3f16, with the change to connections. A cell is p50 / p99 in ms.

| thousands a second | 50 | 150 | 200 | 250 | 300 | 350 |
|---|---|---|---|---|---|---|
| ten 4-core machines, 4 groups of each kind | 106 / 167 | 112 / 190 | 117 / 205 | 154 / 406 | 174 / 467 | 366 / 826 |
| sixty 1-core machines: 3 validators a site, 4 coordinators, 5 shards | 110 / 175 | 113 / 169 | 117 / 174 | 125 / 227 | 149 / 352 | |

| fifteen 8-core machines, thousands a second | 100 | 400 | 500 | 600 | 700 | 800 | 900 | 1,000 |
|---|---|---|---|---|---|---|---|---|
| gathered, 9 groups of each kind | 118 / 258 | 142 / 733 | 142 / 338 | 227 / 755 | 200 / 947 | 172 / 370\* | 183 / 382\* | |
| spread, 10 of each | 132 / 381 | 148 / 422 | | 171 / 474 | 164 / 451 | 173 / 451 | 186 / 496 | 282 / 1,530 |

\* By then the overloaded leaders had handed over, and most shards were led from another site.

Gathered leaders gave out when a leading machine sent 750 Mbit/s with four cores, or 1,000 to 1,400 with eight, and a fifth or more of its cores were then idle. So for these tunnels, more and smaller machines are better.
We had expected the cores to set the p99. Retries did: at one coordinator they were about 5% of the payments with spread leaders, and at three others 1 to 3% with gathered ones.

### Change that is spent at once

One `retail` payment in ten spends the change of another as soon as that is confirmed. If its Prepare reaches the shard before the other's Resolve, it is
voted busy, and its wait is about doubled. The simulated benchmarks spent no change, and so had never shown this. They now do.

| simulated with five groups of each kind and a batch interval of 20 ms; p50 / p99 in ms | no change is spent | a tenth is |
|---|---|---|
| gathered | 73 / 80 | 67 / 77 |
| spread; a leader answers from its own site's votes, unless a shard is led there (44ce921) | 119 / 157 | not run |
| spread; it always does (398e07e) | 83 / 98 | 87 / 315 |
| **spread; it never does** | not run | **138 / 164** |
| the same, with the shards led from the three central sites | not run | 126 / 142 |

The columns are from different commits and rates. We built 398e07e from the first column, and took it out again for the second. A leader may not resolve from its own site's votes, since they have
no witness. So an answer that comes much sooner than the leaders' votes only makes the next payment fail. The p99 is the figure that matters most, so the median pays.
The last row needs no code with three shards. With more it would leave two sites' machines less used, so it is not the rule.

The second cause is in gathered clusters too. With several coordinators, the payment and the Resolve that it needs often reach a shard in the same entry, in either order.
A shard now carries out the Resolves first. That changes what an entry means, so the version of the shards' format is now 8.

| simulated: retries in 1,000 payments, and p99 in ms | before | Resolves first |
|---|---|---|
| gathered, 10 groups of each kind, batches every 20 ms | 9; 141 | 0; 82 |
| gathered, 20 of each, every 40 ms | 12; 204 | 0; 85 |
| spread, 20 of each, every 40 ms | 19; 311 | 0; 191 |

We also thought of having the client hold such a payment back, and of letting a shard put off its vote until the Resolve comes. The first needs a delay that only the cluster knows, and the second
a new kind of vote. Neither was built. With spread leaders and fewer than five coordinators, followers still answer too soon, and 2 to 3% are retried.

The aim of 330 bytes a payment from the busiest site, with a p99 under 200 ms, is **not shown** for this design. Spread leaders send 153 bytes in the simulator, with the p99 of 142 to 164 ms
above, which leaves out the client and the check of signatures. These runs did not time it on real processes.

### 400 cores: the aim of two million is missed

This was 2181a59, with gathered leaders. Every site had 80 cores: twenty 4-core machines at the leading site, since a tunnel limits what a machine sends, and ten 8-core ones elsewhere.

| validators a site, coordinators, shards | batch interval | what happened |
|---|---|---|
| 20, 20, 20 | 20 ms | p99 about 200 ms at 400,000 a second. At 800,000 the shards' leaders were blamed and handed over, and it stayed at about 600,000. Some leaders were still gathering as the load began. |
| 10, 15, 20 | 40 ms, by a trial change | p50 / p99 of 155 / 378 ms at 600,000, 176 / 586 at 800,000 and 175 / 341 at a million, in steps of 3 or 4 s. At 1.2 million the same hand-overs came. It then settled 1.1 to 1.5 million, with waits of seconds. |
| **10, 10, 10** | as the validators chose | **A million for 120 s: p50 147 ms, p99 338 ms,** longest wait 1.8 s, no refusal and no change of leader. |

In the last run 101 of the 120 seconds had a p99 under 300 ms, and the last 50 had about 200. The bad ones came in two spells, which we did not trace. In the first, a host took 35% of one machine's time.
The servers used 125 µs a payment with their tunnels, and 0.3% of the payments were retried. We could afford no higher rate with that layout, and no lower one, so **no rate has been shown to keep 300 ms for two minutes here.**

Two things stopped the larger layouts. The cores did not: the leading machines were a quarter to a half idle.

- **The mesh.** With twenty groups of each kind, a shard's leader used 0.6 of a core at 40,000 payments a second for each shard. With ten, it used 0.76 at 100,000. A payment's wait also depends on more machines.
  We had guessed from the simulator's count of frames that twenty would do.
- **Blame.** A coordinator that delivers too little blames every shard that is led from its own site. A step in the load thus moved the shards' leaders within 40 ms of each other, and both times the cluster did not recover while the load rose.
  These steps were 20 to 100% of the load. A slower rise was not tried.

### Work for each core

| | highest rate with a p99 under 500 ms | for each core |
|---|---|---|
| 40 cores, the rehearsal | 300,000 for 6 s; 200,000 under 300 ms | 7,500 |
| 40 of the 400 cores, at 2181a59, with two groups of each kind | 150,000, with a p99 of 150 ms; at 200,000 it was 771 | 3,750 |
| 120 cores, the rehearsal | 900,000 for 6 s | 7,500 |
| 400 cores | 1,000,000 for 120 s; no more was offered to that layout | 2,500 |

That is **33% of the best 40 cores, where the aim is 80%.** The large cluster used only 125 of its cores. The second row had a machine whose host took 37% of its time, and its leading machines were a third idle. We did not find its limit.

### One-core machines

Starting 240 machines would have cost more than was left, so **240 against 120 is not measured.** We ran 120 against 60 at 2181a59, on the same machines, and that gave no usable ratio.

| | p50 / p99 in ms | most settled in a second, under overload |
|---|---|---|
| 60: 3 validators a site, 4 coordinators, 5 shards | 142 / 301 at 30,000; 234 / 1,318 at 100,000 | 269,000 |
| 120: 6, 8 and 10 | 156 / 325 at 40,000; 370 / 1,280 at 150,000 | 282,000 |

**The same 60 had kept 352 ms at 300,000 in the rehearsal,** on other machines and at 15c3f16. Now a validator used 0.46 of a core for 10,000 payments a second, where it had used 0.45 for 20,000.
The processors may have been slower. The steps were steeper too. But the 40 cores also did worse at the later commit, so the changes in between may have cost something. We have not run both commits on the same machines.

### What a node costs

`kestrel init` chooses a layout from these. They are straight lines through the rehearsal's steps, in cores. We raised them for the tunnel and the kernel after the run at a million.
Its leading site used 37 cores, and `init` now asks for 56.

| | the process alone, on machines of 1 to 8 cores | `init` takes |
|---|---|---|
| validator | 0.1 to 0.35, and 17 µs for each of its payments | 0.3 and 25 µs |
| coordinator's leader | 0.15 to 0.35, and 3 to 4 µs | 0.4 and 7 µs |
| shard's leader | 0.15 to 0.3, and 2 to 3 µs for each payment of its share | 0.4 and 7 µs |

An outcome takes 23 bytes in a coordinator's tables (`BenchmarkFresh`), and `init` allows twice that.
