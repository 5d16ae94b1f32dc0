# How many groups, and what a site needs

2027-01-08. Current, but [validators and checkers without IFMA](avx2.md#prices-and-sizes) now cost about half, and [groups are larger](columns-on-the-wire.md#sizes). It replaces the costs in [the journal of large clusters](runs/scale.md#what-a-node-costs).

**Problem.** `kestrel init` and the benchmark gave a group 90,000 payments a second, though a replica now does far less for each. They knew nothing of links or of IFMA,
and counted a checker at a quarter of what it takes without IFMA.

## Costs

These are µs for each payment that a node or its group handles, from single runs of `retail` on one machine. The first column is from twelve busy Zen 5 cores at 170,000 to 280,000 a second.
The second is from 32 older EPYC threads at 170,000, which were over half full, so that most shared a core.

| | with IFMA | without | `init` takes, with and without |
|---|---|---|---|
| validator | 7.0 to 8.8 | 29 to 30 | 15 and 21, and 0.3 cores |
| checker | 4.6 to 5.5 | 25 to 26 | 8 and 14, and 0.1 cores |
| coordinator's leader | 2.9 | not timed apart | 6, and 0.3 cores, [which is now 0.15](climbing.md#twenty-coordinators) |
| shard's leader | 2.5 | not timed apart | 6, and 0.3 cores |

On separate machines the kernel and the network added about 3 µs to each node, and `init` still allows for that.
The second column is from before the kernels for AVX2, with which a validator takes 15 to 17 µs and a checker 13.
[On separate machines](runs/millions.md) with IFMA, a host with only a validator used 1.15 cores for 60,000 a second, so `init` now allows 4 µs more for that role, and 1 more for a checker. Its figures for leaders held.

The leading site sent 594 bytes a payment. With spread leaders an earlier run gave 205, and `init` took 230. [Tails](tails.md) have since raised its figures to 680 and 260, which are worked out.

## Groups

One coordinator and one shard carried 280,000 a second for 8 s on the twelve cores, at 21.8 µs a payment with no checkers. On shared virtual machines a leader was full at about 200,000, and the p99 passed 1 s at 150,000. So a group gets at most 100,000.

We also tried one coordinator at the brief's peak, with two shards, on the 32 threads. Each figure is from one run.

| coordinators | replicas' µs a payment | write calls a second | calm p50, p99, ms | `payday` and `two-sites`: longest wait, s |
|---|---|---|---|---|
| 2 | 25.6 | 12,960 | 238, 384 | 1.88, and the host took 0.7 cores |
| 1 | 22.4 | 10,876 | 254, 389 | 1.66 |

So one saves about 3 µs, and costs about 16 ms. Its leader takes twice as long over a batch, and its frames are twice as likely to lose a packet.
The wait is the main job's number, so the peak keeps two.

## Room for a backlog and an audit

`init` let the peak take 70% of a host's cores, and counted no audit. The least that it accepted [collapsed](bugs/502-the-least-hardware-collapses.md).

An audit reads every shard at a fixed rate, so its cores follow the number of shards, and its length their size. Four sites reading six shards took 8 to 20 cores in [three runs](runs/full-size.md).
In the one without IFMA, shards took 7, validators 4 and the rest 6. So `init` adds 0.4 cores for each shard replica, and 0.3 for the validator that reads it.

| the peak at full size, without IFMA | cores a site | two hosts of eight |
|---|---|---|
| as before | 11 | accepted |
| with the audit | 15 | within their cores |
| with the peak at half of the cores, and no audit | 15 | within their cores |
| **with both** | **19** | refused |

Half is what [larger clusters](runs/millions.md) used on average when they gave out. A host of one core then has next to nothing left for a shard's payments, so `init --rate` refuses it.

## Details from the manual

These were moved here when [the manual was shortened](a-shorter-manual.md), and describe a4a3336f.

`kestrel init --rate` allows for two sites being down, for any replica leading and for an audit, and keeps half of the other cores and 30% of the links for a backlog. It prints the hosts, cores, memory, link and daily disk that each site needs, and writes nothing if the hosts are too few.
It spreads the leaders if one site's link would not do, and keeps apart the replicas that would lead together, also after two sites are lost.
With four shards or more, and hosts that name no roles, each shard gets a host and a validator. The other hosts run the coordinators and checkers.

The costs leave out the messages between coordinators and shards, which grow with the product of their numbers. So do not rely on a layout for a million payments a second. Two million has not been reached.

At 170,000 a second, 24 cores with IFMA at each site have carried 800 million coins for an hour. A site used 33 GB of memory and four cores, or seven during an audit. Sixteen cores without IFMA collapsed under faults.

Each group has a fixed cost, so `init --rate` gives a shard 16 GiB in place of 8 if that saves a group and its host has room. If that leaves over four shards, each may fill its host, up to 32 GiB. So 8 billion coins take 16 shards on hosts of 32 GiB. A larger shard takes longer to load, rebuild and audit. `--shard-memory-gib 8` keeps the smaller ones.

On Linux a busy validator checks signatures at a low priority, so that under overload it refuses payments and does not starve the
replicas on its host. Priorities count only within one scheduling group. If your system gives each service its own group, give
the validator's unit a low `CPUWeight`, or give the validator a host to itself.

Every replica also needs room for its log, which grows while a peer is behind or away. By default it grows as large as the checkpoint, or to 8 GiB, so that sites which were away for ten minutes at the peak need no checkpoint.
Once the disk is three quarters full and has under 4 GiB free, or 4 GiB more for each coordinator of the host, it keeps only 512 MiB. `log_kept_bytes` sets one size in place of both. It grows up to eight times that while a running replica fetches a checkpoint, or while a group settles nothing because its running replicas are all copies of one.
An outvoted replica whose log is that large takes no more entries until it has fetched a checkpoint, so payments wait if two sites are away.
While a peer fetches or loads a checkpoint, a replica also keeps up to eight times the log, and the checkpoint that is being fetched. It does so only while it has that room, and at least 1 GiB.

If one site's links cannot carry the load, `--leaders spread` shares the leaders among the sites, and `init` chooses it by itself if `--site-mbit` shows the need. Each site then sends about a third as much, but a payment takes more processor time and about 25 ms longer.

**The kernel.** On Linux, set `net.core.rmem_max` and `wmem_max` to at least 4 MiB. A receive buffer that is granted less does not grow later, and with under 2 MiB a node takes no datagrams.

**File descriptors.** Each port uses at most a quarter of its process's descriptors, or all but 8,192 if that is more, so that a flood of connections leaves some for files.
A validator takes one connection of HTTP/2 for each 256 KiB of its memory, up to 32,768, so it needs a limit of up to 48,000, and the systemd units give it more.
A replica that finds no descriptor free waits, and says so in its log and in the status. It may not be able to stop gracefully meanwhile.

At 170,000 payments a second, expect about 2.3 TB of log a day. A base of 800 million coins takes 60 GB and at least 16 minutes, and `verify` about 20 minutes for that and its log.
