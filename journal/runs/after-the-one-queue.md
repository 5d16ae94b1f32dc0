# The peak, before and after the one queue

2027-01-08. What did one batch interval, the one queue, the new verdict on leaders, the work on CPU and the checkers do together?
[The performance page](../../docs/performance.md) has the runs with AVX-512 IFMA. These are without it.

Commits `5684a5c4` (before) and `20c358b2` (after) ran in turn, three times each, on one 32-thread EPYC, with
`kestrel-lab bench --local --workload payday --rate 170000 --site-mbit 1224 --duration 15s`. Only the later one has checkers, and only its benchmark gives a rating.
A figure in brackets is the number of cores that the host took, if that was one or more. No answer was wrong or missing, and every audit balanced.

| case | longest wait, s: before | after | p50, ms: before | after | server CPU, µs: before | after |
|---|---|---|---|---|---|---|
| calm | 10.42 (2.6), 1.15, 1.20 | 0.80, 0.78, 1.08 | 1165, 184, 181 | 277, 274, 286 | 94, 86, 81 | 88, 85, 87 |
| `two-sites` | 2.41 (1.0), 2.26, 1.89 | 1.71, 1.60, 1.75 | 272, 242, 243 | 320, 312, 320 | 86, 82, 83 | 99, 90, 92 |
| `cut-off` | 3.36, 2.04 (1.4), 1.76 | 1.67, 1.94, 1.60 | 387, 259, 227 | 296, 299, 291 | 90, 89, 84 | 90, 90, 88 |
| `late` | 1.92, 10.36, 1.83 | 2.16, 2.10, 1.71 | 213, 646, 216 | 301, 301, 293 | 86, 91, 89 | 88, 90, 86 |
| `thin` | 2.94, 3.31, 2.61 | 2.71, 2.11, 2.02 | 334, 432, 344 | 389, 314, 312 | 86, 81, 80 | 96, 86, 89 |
| `lossy` | 11.55, 16.69, 21.97 | 1.95, 2.06, 0.95 | 605, 2547, 592 | 400, 422, 374 | 86, 91, 89 | 89, 88, 82 |

- **The worst wait fell in every case, but no fault meets 1.5 s, and `late`, `thin` and `lossy` still pass two.** The host took more from the earlier commit's runs, which flatters the later one.
- **The calm median rose by about 90 ms,** and one calm run had an election.
- Checkers take 26 to 29 µs here, which is as much as the other servers saved.
- `late` and `thin` cost eight elections, before and after, where four would do.

With IFMA, one calm run of three collapsed while the host took 8.1 cores: 14 elections, and waits of 12 s. [Bug 75](../bugs/75-scarce-processors.md) is therefore not mended.

## The figures that the performance page had before

These are of `5b89e373`, on the same kind of machine, for 24 s. † marks a run from which the host took over a core.

| case | p50, ms | p99, s | worst second's p99, s | longest wait, s | payments over 2 s | server CPU, µs |
|---|---|---|---|---|---|---|
| no fault | 28,058†, 197, 178 | **never**†, 0.66, 0.74 | **never**†, 0.83, 0.88 | **never**†, 1.0, 1.1 | 3,983,565†, 0, 0 | 137†, 89, 84 |
| two sites vanish and return (`two-sites`) | 347†, 294, 237 | 1.2†, 1.2, 1.2 | 1.9†, 1.8, 2.0 | **2.2†, 2.1, 2.3** | 4†, 1, 1,457 | 82†, 79, 77 |
| the leader has a quarter of the bandwidth that it needs (`thin`) | 242, 294, 198 | **2.02, 3.2,** 2.0 | **2.9, 4.2, 2.6** | **3.1, 4.4, 2.9** | 47,625, 211,447, 36,968 | 85, 85, 81 |
| 1% of packets are lost (`lossy`) | 32,973†, 390, 442 | **never†, 15, 7.3** | **never†, 16, 7.9** | **never†, 16, 8.1** | 3,693,444†, 704,854, 575,747 | 127†, 78, 76 |
