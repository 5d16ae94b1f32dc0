# Lots and columns on separate machines

2027-01-10. Current. It follows [where the time goes](where-the-time-goes.md).

## The question

On fifteen noisy machines, `robbed-two-sites` collapsed because the loop of a coordinator's leader was full. One quiet machine has no tunnels and no hosts that take cores, and never showed that.
With lots, columns and hints, at the brief's size: does that fault still collapse, where does a payment wait now, are fewer groups better, and how long does an audit take?
Each site now has two generators, since one ran late.

## The first run: 60cb0e3e

Fifteen servers of eight cores and ten generators of six, with AVX-512 IFMA, on the `reference` network with 1,500-byte packets. Each site had three validators, three checkers, two coordinators and three shards,
with 800 million coins. `payday` came due at 170,000 a second, and clients gave up after 25 s. The hosts took 19.5 of the servers' 120 cores, and up to 68% of one machine. It is one run. No answer was wrong, and the audit balanced, in 28 s.

| seconds | what happened | settled a second | waits |
|---|---|---|---|
| 0 to 6 | the step from idle; two groups left a machine that had half its time | 18,000, 91,000, 103,000, and then over 200,000 | 3.0 s at most |
| 7 to 28 | no fault | all | p50 about 300 ms, and each second's p99 400 to 550 |
| 30 to 50 | `robbed-two-sites` | 170,000 | **2.5 s** at most, where it used to collapse |
| 50 to 97 | the two sites returned, and took 5 to 47 s to load and catch up; `overload` from 80 to 95 | **56,000 to 139,000,** but for the first three seconds | **given up** |
| 101 to 108 | coordinator-0 had a new leader | 206,000 to 261,000 | |
| 109 to 119 | blame and evictions, amid that backlog | none for three seconds | |

**The leaders' loops are no longer the limit. The windows are.** From second 52, the only majority of one shard had two machines that lost 53 and 68% of their time, and that shard's quorum took 230 ms, where others took 90.
Machines were about 70% idle, and leaders sent 200 Mbit/s on links that carry 1,000. Payments waited to start, 519 ms on average at coordinator-0-d. The rate stayed low after every replica was back, and doubled when that leader was replaced.
So a slow quorum shrinks a window, where the same rate needs a larger one.

Nine generators ran at most 1.1 s late, and one 9 s.

## The second question

The simulator now shows that spiral, and [a cure](bugs/README.md), but it has passed before where machines failed. Do the sites return without a collapse, and does an overload's backlog drain without elections?
