# The final code, on one quiet machine

2027-01-10, at 6b7f526a and 8158becc. Current.

All five sites and the load ran on a virtual machine of 32 AMD EPYC threads, without AVX-512 IFMA. Each section had a fresh machine.
Each case ran three times from idle, with fresh seeds and no warm-up, and these are all the runs. Two commits in one table took turns, the older first.
*Steal* is the cores that the machine's host took during the load, on average. No answer was wrong or missing, and every audit balanced.

## Against the release 1952eb96

    kestrel-lab bench --local --workload payday --rate 170000 --duration 12s --site-mbit 1224 [--fault two-sites] --json

| case | commit | p50, ms | p99, ms | worst second's p99, ms | longest wait, ms | server CPU, µs | steal |
|---|---|---|---|---|---|---|---|
| no fault | 1952eb96 | 768, 245, 237 | 1,581, 438, 454 | 1,690, 509, 563 | 1,732, 599, 602 | 88.3, 64.6, 66.8 | 2.9, 0.0, 0.0 |
| | 8158becc | 186, 178, 176 | 272, 258, 277 | 315, 290, 341 | 366, 365, 377 | 65.3, 54.6, 51.8 | 0.8, 0.0, 0.0 |
| `two-sites` | 1952eb96 | 640, 286, 290 | 1,280, 1,005, 1,050 | 1,395, 1,152, 1,216 | 1,460, 1,399, 1,539 | 84.8, 71.3, 72.6 | 2.1, 0.0, 0.0 |
| | 8158becc | 210, 206, 204 | 858, 864, 877 | 1,030, 1,050, 986 | 1,202, 1,092, 1,158 | 64.7, 63.5, 62.2 | 0.0, 0.0, 0.0 |

The release's first runs were the machine's first, and the host took cores from them, so compare the medians.
With no fault those fell to 0.73 times for the p50, 0.60 for the p99 and 0.82 for server CPU. With `two-sites` the longest wait fell to 0.79 times, and CPU to 0.87.

## Against the first version, d15d0f1

    kestrel-lab bench --local --wan reference --workload retail --rate 170000 --duration 12s [--lose-sites 2] --json

| case | commit | p50, ms | p99, ms | worst second's p99, ms | longest wait, ms | server CPU, µs | steal |
|---|---|---|---|---|---|---|---|
| no fault | d15d0f1 | 168, 166, 162 | 251, 222, 214 | 286, 242, 227 | 322, 313, 308 | 59.7, 55.9, 52.0 | 0.1, 0.0, 0.0 |
| | 6b7f526a | 182, 171, 174 | 277, 248, 277 | 304, 318, 333 | 481, 359, 398 | 65.5, 56.7, 55.4 | 0.3, 0.0, 0.0 |
| two sites lost | d15d0f1 | 199, 202, 184 | 1,229, 1,235, 1,158 | 1,350, 1,421, 1,293 | 1,528, 1,652, 1,501 | 52.4, 51.8, 45.7 | 0.1, 0.0, 0.0 |
| | 6b7f526a | 193, 195, 193 | 800, 858, 803 | 902, 960, 883 | 1,031, 1,107, 1,007 | 56.4, 56.6, 58.6 | 0.1, 0.0, 0.0 |

**With no fault, the final code is no quicker or cheaper than the first version.** The loss of two sites costs two thirds as much. The same command does less at d15d0f1:

- Its network is a relay, which shows a lost packet only as a delay. The final code sends real packets of 1,500 bytes.
- It has no checkers, so each signature is verified once. They take about 10 µs of the final code's figure in `retail`.
- Its client takes one site's word, and keeps no journal.
- It does not report steal. Its figures for that are from `/proc/stat`, over the whole command.
