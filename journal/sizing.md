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
| coordinator's leader | 2.9 | not timed apart | 6, and 0.3 cores |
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
