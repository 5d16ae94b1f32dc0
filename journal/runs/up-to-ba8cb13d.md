# The figures that were published up to ba8cb13d

2027-01-10. Replaced by [the performance page](../../docs/performance.md), from which they are moved unchanged.

## On one machine

These runs are of commit `f496aaf8`, with all five sites and the load generator on one quiet 32-thread EPYC without AVX-512 IFMA. They used real packets of 1,500 bytes.
Each case ran three times, from idle. The first two rows have no cap on the links, and the others are of this command:

```sh
kestrel-lab bench --local --workload payday --rate 170000 --duration 12s --site-mbit 1224 [--wan lossy | --fault NAME]
```

Figures in bold miss our aim of 1.5 s. Checkers take about 13 µs of the server CPU, or 28 with `mixed`.

| case | p50, ms | p99, s | worst second's p99, s | longest wait, s | server CPU, µs |
|---|---|---|---|---|---|
| `retail`, no fault | 214, 199, 197 | 0.38, 0.35, 0.39 | 0.47, 0.42, 0.46 | 0.53, 0.46, 0.51 | 70, 59, 57 |
| `mixed`, no fault | 238\*, 204, 200 | 0.45, 0.35, 0.35 | 0.51, 0.40, 0.40 | 0.60, 0.43, 0.43 | 97, 92, 89 |
| no fault | 221, 216, 213 | 0.46, 0.36, 0.37 | 0.50, 0.40, 0.46 | 0.54, 0.44, 0.50 | 65, 61, 58 |
| two sites vanish and return (`two-sites`) | 261, 259, 254 | 0.90, 0.96, 0.86 | 1.08, 1.12, 1.02 | 1.17, 1.17, 1.10 | 74, 70, 66 |
| the leading site is cut off (`cut-off`) | 237, 235, 230 | 0.80, 0.80, 0.84 | 0.94, 0.94, 0.99 | 1.02, 1.02, 1.12 | 69, 68, 64 |
| all that the leader sends takes 300 ms longer (`late`) | 240, 237, 309 | 1.14, 1.28, **1.58** | 1.31, 1.47, **1.65** | 1.36, **1.50, 1.68** | 66, 57, 60 |
| the leader has a quarter of the bandwidth that it needs (`thin`) | 242, 237, 232 | 1.17, 1.41, 1.23 | 1.34, **1.52,** 1.34 | 1.43, **1.56,** 1.36 | 70, 60, 62 |
| 1% of packets are lost (`lossy`) | 344, 323, 325 | 0.83, 0.71, 1.04 | 0.86, 0.77, 1.08 | 0.89, 0.98, 1.28 | 62, 57, 59 |

\* The machine's host took 1.4 cores from this run, and under one from each of the others.

No payment took two seconds, no answer was wrong or missing, and every audit balanced. With `--change restart` the longest waits were 0.68, 0.68 and 0.72 s, and with `rotate-authority` 0.93, 0.76 and 0.75 s.
At this rate a cluster needs cores to spare: three other restarts cost 1.0, 1.2 and 6.1 s while the host took 1.5, 2.4 and 3.7 cores.
With `--change backup` for 24 s, the p99 was 354, 339 and 358 ms, and the backup at most 2.4 s behind.
`kestrel-lab drill restore-time` restored 100 million coins and ten minutes of the peak's log in 265 s, and a tenth of that in 17.5 s, in one run each.
[The page on signatures](../../docs/signatures.md) says what AVX-512 IFMA gains.

Those clients took one site's word, and kept no journal. The next runs have the client's defaults. They are of `c592c7cf`, at level 3, in turn with the release `1952eb96`, with the same command and the same kind of machine.

| case | p50, ms | p99, s | worst second's p99, s | longest wait, s | server CPU, µs |
|---|---|---|---|---|---|
| no fault | 178, 178, 181 | 0.27, 0.26, 0.27 | 0.31, 0.29, 0.32 | 0.35, 0.56, 0.37 | 58, 54, 54 |
| the same with `1952eb96` | 285, 248, 245 | 0.53, 0.51, 0.49 | 0.61, 0.59, 0.56 | 0.64, 0.63, 0.59 | 78, 69, 65 |
| `two-sites` | 210, 262, 203 | 0.87, 1.23, 0.80 | 1.06, **1.63,** 1.04 | 1.23, **1.88,** 1.27 | 66, 66, 61 |
| the same with `1952eb96` | 301, 290, 280 | 1.14, 0.98, 1.01 | 1.33, 1.13, 1.17 | 1.42, 1.38, 1.39 | 76, 73, 70 |

The journal has [other faults](after-1bac1a95.md), and [where the time goes](../where-the-time-goes.md), which `--stages` prints for any run.

## On many machines

Each of these is one run, of an earlier commit, on shared machines with IFMA. No answer was wrong.

| run | commit | result |
|---|---|---|
| [An hour](hour.md) of `payday` at 170,000 a second, with 800 million coins, audits and a backup | `04dc3138` | The p99 was 360 ms, and the longest wait 1.6 s. Waits, CPU and memory did not grow. |
| [Sixteen faults in turn](full-size.md#the-fifth-run), at that size | `b6fce4cc` | The worst cost 1.9 s, but most struck only shards' leaders. **Between two faults, 163 payments took up to 2.4 s.** Server CPU was 57 µs, and payments resumed 9 s after every node was killed. Four earlier runs were worse. |
| [The brief's size on noisy hosts](../climbing.md#fifteen-machines-f58f2538): `payday` at 170,000 a second, with 800 million coins | about `f58f2538` | The p50 was about 175 ms. Two sites lost beside a slow machine cost 1.5 s, and 1.7 in a later run. An audit took 12 s. |
| The same, with `phones` from 50 providers | the same | The p50 was 277 ms, the p99 973, and a sale took 595. Losing two sites cost 1.6 s. |
| Three times that rate for 25 s, with the leading machine stopped for a second | about `71223fa0` | It settled 217,000 a second, **through 9 elections, and the oldest payments waited over 40 s.** |
| [40 machines](../climbing.md#forty-machines-e5397d0c), with `retail` at 400,000 a second, 3.2 billion coins and large packets | `e5397d0c` | The p50 was 282 ms, and the p99 694. **Losing two sites cost 2.1 s.** It then carried 750,000 a second for 15 s, with a p99 of 698 ms. |
| [100 machines](../climbing.md#a-hundred-machines-again), with `retail` at a million a second for 190 s, 8 billion coins and large packets | about `71223fa0` | All settled, through slow machines and the loss of two sites. The p50 was 320 ms, and server CPU 107 µs. **The p99 was 1.6 s. The faults cost up to 3.1 s, and the step from idle 6.4.** An audit took 76 s. |
| The same with `phones`, or with an audit under load | `96cde316` | **Neither held.** They have not been repeated since three of the causes were mended. |

## Compared with OpenCBDC

[OpenCBDC](https://github.com/mit-dci/opencbdc-tx) is the research prototype whose two-phase-commit design Kestrel builds on.
We ran its commit `bb46346` and **Kestrel's commit `d15d0f1`** in turn on the same 20 cores. The comparison has not been
repeated with a later Kestrel. Both had five replicas, the delays of the `reference` network and the `pairs` workload.
OpenCBDC was tuned well beyond its defaults. It uses neither fsync nor TLS, and Kestrel used both. The figures are medians of three runs.

| | Kestrel at `d15d0f1` | OpenCBDC | ratio |
|---|---|---|---|
| p99 at 20,000 payments a second | 160 ms | 1,307 ms | 8 |
| p99 at 50,000 payments a second | 175 ms | 1,467 ms | 8 |
| server CPU at 20,000 payments a second | 188 µs | 302 µs | 1.6 |
| server CPU at 50,000 payments a second | 99 µs | 231 µs | 2.3 |
| server CPU at each system's highest rate | 72 µs | 207 µs | 2.9 |
| highest rate with a p99 under 2 s † | 210,000 a second | 90,000 a second | 2.3 |
| pause when the leaders are killed | 0.9 s, and every payment was answered | 6.7 s, and about 14,000 were never answered | 7 |
| memory for each further coin | 44 bytes | 65 bytes | 1.5 |

† For this row OpenCBDC was warmed up first, and the two systems did not take turns.

Both systems spend less CPU time on each payment as the rate rises, so figures from different rates should not be compared.
OpenCBDC's authors report 1.7 million payments a second in their own tests. The table shows only what it did on our 20 cores.
