# The final code, on one quiet machine

2027-01-10, at 6b7f526a, 8158becc, a2df2cc6, d130febf and 153e6551, which differ by a few small fixes. Current.

All five sites and the load ran on a virtual machine of 32 AMD EPYC threads, without AVX-512 IFMA. There were five such machines, one for each of those commits.
Each case ran three times from idle, with fresh seeds and no warm-up, and these are all the runs. Two commits in one table took turns, the older first.
*Steal* is the cores that the machine's host took during the load, on average. No answer was wrong, and every audit balanced. Only the runs at 500,000 a second left payments unanswered.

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

The same command then ran with `--workload conflict` and no fault. **The host took cores from all six runs,** so these figures are rougher.

| commit | payments | p50, ms | p99, ms | longest wait, ms | server CPU, µs | steal |
|---|---|---|---|---|---|---|
| 1952eb96 | without rivals | 1,440, 384, 341 | 2,074, 560, 608 | 2,256, 1,003, 1,002 | 97.9, 89.6, 89.4 | 1.9, 1.8, 1.1 |
| | rivals | 1,568, 566, 486 | 3,405, 1,190, 1,158 | 3,848, 1,692, 1,680 | | |
| 153e6551 | without rivals | 245, 202, 201 | 483, 387, 346 | 1,106, 687, 716 | 81.6, 77.4, 77.7 | 3.6, 0.5, 0.5 |
| | rivals | 387, 346, 344 | 810, 682, 618 | 1,626, 1,107, 1,061 | | |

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

## `pairs`

    kestrel-lab bench --local --wan reference --workload pairs --rate RATE --duration 12s [--fault two-sites] --json

| offered a second | commit | p50, ms | p99, ms | worst second's p99, ms | longest wait, ms | server CPU, µs | steal |
|---|---|---|---|---|---|---|---|
| 20,000 | a2df2cc6 | 147, 147, 148 | 206, 216, 323 | 318, 328, 490 | 389, 391, 521 | 146.3, 138.9, 141.9 | 0.0, 0.0, 0.0 |
| 50,000 | d15d0f1 | 138, 137, 134 | 192, 181, 182 | 219, 211, 219 | 270, 261, 262 | 109.6, 103.1, 92.9 | 0.0, 0.0, 0.0 |
| | a2df2cc6 | 157, 153, 153 | 218, 216, 218 | 261, 309, 266 | 407, 377, 365 | 100.5, 87.6, 86.9 | 0.0, 0.0, 0.0 |
| 170,000 | a2df2cc6 | 189, 174, 177 | 294, 274, 290 | 339, 326, 341 | 388, 570, 393 | 80.6, 65.1, 70.3 | 0.3, 0.0, 0.3 |
| 170,000, `two-sites` | a2df2cc6 | 221, 203, 211 | 947, 826, 864 | 1,306, 941, 973 | 1,509, 977, 1,006 | 83.1, 74.9, 78.0 | 1.0, 0.0, 0.2 |

The wait of 1,509 ms came as the two sites returned. Their loss cost 1,083 in that run.
These are the rates, the network and the length of our comparison of 1952eb96 with TigerBeetle and OpenCBDC. That ran on a Xeon with IFMA, and was not repeated, so its CPU figures cannot be set beside these.

## Other faults, at a2df2cc6

    kestrel-lab bench --local --workload payday --rate 170000 --duration 12s --site-mbit 1224 OPTION --json

| option | p50, ms | p99, ms | worst second's p99, ms | longest wait, ms | server CPU, µs | steal |
|---|---|---|---|---|---|---|
| `--wan lossy` | 187, 189, 187 | 334, 323, 323 | 426, 366, 376 | 527, 493, 543 | 58.6, 55.1, 57.8 | 0.1, 0.0, 0.0 |
| `--fault cut-off` | 194, 194, 191 | 890, 838, 816 | 998, 992, 1,082 | 1,262, 1,039, 1,132 | 64.7, 61.7, 61.1 | 0.3, 0.0, 0.0 |
| `--fault late` | 195, 195, 195 | 1,178, 1,184, 1,158 | 1,267, 1,338, 1,293 | 1,292, 1,356, 1,409 | 60.5, 59.9, 60.2 | 0.0, 0.0, 0.0 |
| `--fault thin` | 192, 191, 190 | 1,216, 1,139, 1,126 | 1,376, 1,344, 1,466 | 1,474, 1,411, 1,502 | 63.7, 61.9, 58.5 | 0.2, 0.1, 0.0 |
| `--fault robbed-two-sites` | 214, 210, 210 | 941, 890, 909 | 1,152, 1,056, 1,171 | 1,231, 1,101, 1,224 | 68.6, 61.3, 61.5 | 0.2, 0.0, 0.0 |
| `--change restart` | 206, 196, 200 | 435, 384, 389 | 557, 486, 550 | 732, 645, 611 | 74.9, 66.9, 69.4 | 0.4, 0.0, 0.0 |

No payment took two seconds. The four groups had eight elections in each run of `late` and `thin`, none with `lossy`, and four in the others. The restarts took 13.4, 11.6 and 12.1 s.

## Other loads, at d130febf

    kestrel-lab bench --local --workload payday --rate 2000 --duration 12s --site-mbit 1224 --json
    kestrel-lab bench --local --workload retail --rate 170000 --duration 12s --look-ups 1 --json
    kestrel-lab bench --local --workload retail --rate 500000 --duration 60s --ahead --coordinators 1 --shards 1 --patience 4s --json

| case | p50, ms | p99, ms | worst second's p99, ms | longest wait, ms | server CPU, µs | steal |
|---|---|---|---|---|---|---|
| `payday` at 2,000 | 147, 149, 154 | 175, 192, 196 | 197, 221, 216 | 204, 251, 249 | 809, 818, 812 | 0.0, 0.0, 0.0 |
| with look-ups | **1,907**, 170, 172 | **5,990**, 251, 259 | **6,272**, 320, 307 | **6,413**, 382, 344 | 97.6, 65.0, 67.7 | 6.1, 0.1, 0.7 |
| its sales, up to the look-up's answer | **3,507**, 371, 376 | **9,062**, 550, 678 | | **10,333**, 829, 997 | | |

**The first run with look-ups fell behind** while the host took 6.1 cores. It settled 138,084 a second, and 984,867 payments took over two seconds, with no election.
The load generator was itself up to 3.5 s late.

**One coordinator and one shard did not carry 500,000 a second.** With `--ahead`, a payment that is given up takes with it all that would spend its coins. So these runs do not show the highest rate that such a cluster can keep up.

| | first run | second | third |
|---|---|---|---|
| settled a second | 137,441 | 192,350 | 265,100 |
| unanswered, of 30 million | 21.8 million | 18.5 million | 14.1 million |
| elections | 7 | 4 | 0 |
| server CPU, µs | 81.6 | 64.6 | 53.9 |
| steal | 2.2 | 0.0 | 0.8 |

At 54 µs, the servers alone would need 27 of the 32 threads, and the load generator took five. That does not explain why the second run, with no steal, had four elections. We did not trace them.

## The aims

Ratios are of medians, against 1952eb96. The load is `payday` at 170,000 a second, unless the row says otherwise.

| aim | bound | measured | |
|---|---|---|---|
| server CPU, from the work on columns | 0.6 times, with no longer wait | 0.82 times, with shorter waits | **missed** |
| server CPU, with the work on waits | 0.75 times | 0.82 times | **missed** |
| one coordinator and one shard | 500,000 a second for a minute, with a p99 under 500 ms | 137,000 to 265,000 | **missed** |
| `conflict` | no slower | shorter waits, at 0.87 times the CPU | met |
| p50, no fault | 140 ms | 176 to 186 | **missed** |
| p99, no fault | 220 ms | 258 to 277 | **missed** |
| worst second's p99, no fault | 300 ms | 315, 290, 341 | **missed in two runs** |
| p50 at 2,000 a second | 120 ms | 147 to 154 | **missed** |
| p99 with `lossy` | 400 ms | 323 to 334 | met |
| longest wait with `two-sites` and `cut-off` | 0.9 s | 1.04 to 1.26 | **missed** |
| longest wait with `late` and `thin` | 1.2 s | 1.29 to 1.50 | **missed** |
| what two sites' return adds to the longest wait before the fault | 150 ms | 173, 58, 160 | **missed in two runs** |
| what the hand-overs of a restart add to it | 150 ms | 340, 281, 264 | **missed** |

These runs do not cover 100 million coins in each shard, payments of the largest size, or the rest of the twelve faults.
