# Changes and recoveries at the peak

2027-01-08. Each row is one run of `kestrel-lab bench --local --workload payday`, with real packets, and shorter than its case in `kestrel-lab faults`. Every run that ended had no wrong or missing answer, and its audit balanced.
*Peak* is `--rate 170000 --site-mbit 1224`, and *100,000* is `--rate 100000 --rating 170000`. Q is a quiet machine of 32 threads without IFMA, and S is 20 threads with IFMA on a shared one.
The runs on Q came before the last two changes to the windows in [bug 335](../bugs/335-burst-under-a-high-rating.md) and [bug 640](../bugs/640-slow-drain-after-a-return.md).

| case | load, `--duration` | machine | longest wait, s | elections | notes |
|---|---|---|---|---|---|
| `thin` | peak, 9 s | Q | 1.43 | 8, with the return | The host took 0.8 of a core. |
| `busy-host` | peak, 12 s | Q | 0.53 | 0 | |
| `noisy` | peak, 18 s | Q | not known | not known | Our time limit stopped it five seconds after the fault's end. No second's p99 had reached 0.9 s. |
| `burst` | 100,000, 9 s | Q | 3.27 | 0 | The backlog was gone in 5 s, with no relapse. |
| `drain-shard`, with 3 shards and 2 million coins | peak, 6 s | S | **1.99** | 0 | It was done in 41 s. The worst second's p99 was 1.2 s, and nothing was refused. The machine's load was about 60. |
| `add-shard` | peak, 9 s | S | not known | 0 | An earlier form, which we [stopped after 36 of 42 ranges](../paused-ranges.md). No second's p99 was over 0.72 s. |

**Not run:** any change together with `two-sites`, `add-coordinator`, `add-validator`, `move-replica`, `backup`, `one-port`, `outage`, `late-return` and `overload`.

A late form of the windows also ran three times with `--wan lossy` at the peak on Q. The longest waits were 1.51, 1.12 and 0.87 s, since the backlog of the step from idle took 5 to 7 s to drain.
One earlier run on S had 0.57 s. We have not isolated the cause, and the caution on a full link may be it.
