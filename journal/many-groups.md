# Hundreds of groups, and what would limit 1,000 machines

## The problem

A few groups carry the payday peak. Before hiring machines for more, we wanted to know cheaply
whether a payment costs more in a large cluster than in a small one.

## In the simulated world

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

## On real processes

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

## What would limit 1,000 machines

That is about the largest size above, with a machine for each replica. These are reckoned, not measured.

1. **Bandwidth out of the leading site.** Gathered leaders send about 1,200 bytes for each payment:
   50 Gbit/s at five million a second. [Spreading them](leaders.md) cuts that to a quarter.
2. **The mesh of frames.** Each coordinator's leader handles 28,000 frames a second to and from 140
   shards. A small frame costs [about 12 µs](links.md) at its two ends together, so the mesh takes 20
   cores in all, and a sixth of a core at each such leader. At 85,000 payments a second for each
   coordinator that is 4 µs a payment, and bearable. It grows with the number of shards, to more than a core at
   each leader by 1,000. The cures are a longer beat, which every payment waits for and which has
   [since been built](scale.md), or a relay that merges the orders of several coordinators, which has not.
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
