# A shorter batch interval while cores are spare

2027-01-10, from b8d7bfea. Current. It amends [the interval from idle](from-idle.md#the-interval), and adds to [a validator's CPU](validator-cpu.md).

## The problem

On real machines a payment spent 19 to 38 ms in `verify`, mostly waiting for its batch to close, while the machines were 60 to 70% idle. Three shards kept the interval of 40 ms up to 240,000 payments a second.
A P-256 signature was judged only once its batch had closed, so all of that work came after the wait.

## What was built

- **The interval is 20 ms** with at most ten shards, once half of the validator's machine has been idle for a second. It is 40 again when under a quarter is, or when a coordinator tells of a backlog of two seconds.
  A failover's backlog is shorter, and changes nothing, since validators take about half a second to find a new beat.
- **P-256 signatures are judged 32 at a time** while the batch gathers. Those with hints still wait, for a larger equation.

**We did not take 10 ms.** An earlier prototype gained 17 ms with it for 17 µs. And 20 ms is what a coordinator takes by itself under a backlog, so it adds no entries to an overload.
To check that, we ran the simulator with cores always called spare. These are the longest waits, and no run broke a bound.

| `sim --level 3 --fault` | seeds | 40 ms | 20 ms |
|---|---|---|---|
| `two-sites --whole` | 8 | 0.81 to 1.04 s | 0.84 to 0.95 s |
| `each --whole` | 12 | 1.72 s; 1.05 through `two-sites` | 1.52 s; **1.36** through `two-sites` |
| `burst` | 4 | 4.4 s | 4.0 s |
| `overload --size 0.5` | 4 | 44.1 s, with 0.98 of capacity settled | 44.3 s, and the same |
| `robbed-two-sites --size 0.5` | 4 | 1.18 to 1.44 s | 1.12 to 1.40 s |

As it stands the simulator has no spare cores, so it runs only the long interval.

## What it gained

b8d7bfea and a89473b3 ran in turn on 32 threads without IFMA, for 7 to 9 s from idle. No answer was wrong, and the host took at most 0.4 cores. The two changes were not timed apart, but only `phones` has the second.

| | | `queue` and `verify`, ms | p50, ms | p99, ms | server CPU, µs |
|---|---|---|---|---|---|
| `payday`, 120,000 a second, three shards | before | 29, 25, 22 | 194, 190, 188 | 294, 299, 272 | 76, 64, 59 |
| | after | 9, 9, 9 | 166, 167, 169 | 307, 256, 272 | 72, 71, 77 |
| `payday`, 2,000 | before | 22, 22, 22 | 166, 164, 160 | 230, 221, 213 | 598, 606, 609 |
| | after | 7, 6, 7 | 148, 148, 152 | 192, 202, 195 | 808, 739, 861 |
| `phones`, 20,000 | before | 33, 33, 33 | 178, 178, 179 | 270, 261, 286 | 195, 193, 203 |
| | after | 9, 10, 10 | 154, 154, 155 | **294, 288, 347** | 229, 215, 225 |

A sale's p50 fell from 387 to 338 ms. **So the median gains 15 to 24 ms, for about an eighth more CPU, or a third at a low rate. The p99 gained only at 2,000 a second, and that of `phones` lost 27 ms.**
A p99 of so short a run is mostly the step from idle, but we have not shown that to be the cause. Two pairs of runs on four shared cores settled nothing: one was even, and the short interval lost the other, from which the host took most of the time.

## What stands in the way

- The aims were a p50 of 120 ms at 2,000 a second, and 140 at the peak. At 2,000 the validator now has 7 ms of the 149, and the limit for the trips is 87.
- A coordinator waits for every validator that has a fair part of the load. So one machine that is not spare keeps the whole cluster's batches at 40 ms.
- A validator goes by its machine's idle cores, and does not see a container's quota. Only the backlog would then end the short interval.

## A validator's CPU

These are shares of profiles from real machines with IFMA: `retail` at 750,000 a second on forty, and `phones` at 170,000 with 50 providers on fifteen.

| | `retail`, 18 µs | `phones`, 84 µs |
|---|---|---|
| signatures | 27% | 21% |
| decoding, rules and hashing | 11% | 4% |
| providers' HTTP/2 and TLS, with their system calls | 19% | 38% |
| the dispatcher's loop, with the replies | 19% | 10% |
| the transport's sending | 7% | 3% |
| the scheduler | 4% | 12% |

**We found nothing here worth a change.** The largest single waste in `retail` is three misses of the cache for each answer, which are 4%, or 0.7 µs. Fetching two of them ahead would save about half of that, and was not built.
`phones` takes over 0.7 of a core, so its validators leave their one thread, and each hand-over wakes a core. Its small calls are [the streams' to take](look-ups.md#what-stands-in-the-way).

## Details from the manual

These were moved here when [the manual was shortened](a-shorter-manual.md), and describe a4a3336f.

Within the cluster only the validator waits, for one *batch interval* of about 40 ms. That is 20 ms under a load that pays for twice as many batches, or if there are at most ten shards, half of its machine is idle, and no coordinator has a lasting backlog. After a quiet spell it does not wait at all.
Validators time their batches to reach the coordinators together ([`coordinator/arrivals.go`](../internal/coordinator/arrivals.go)), so that a shard can log all coordinators' Prepares as one entry.
