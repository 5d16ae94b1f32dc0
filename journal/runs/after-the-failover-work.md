# The peak, before and after the work on failovers

2027-01-08. *Before* is 666a45d8 and *after* is 43b71af3. Many changes lie between them, among them [those after the election](../after-the-election.md), so this shows no one change's gain.

    kestrel-lab bench --local --workload payday --rate 170000 --site-mbit 1224 --duration 12s --json

The machine was a quiet 32-thread EPYC without AVX-512 IFMA, with real packets and checkers. The commits ran in turn, three times each, on fresh seeds, and every run is here.
Waits are in ms, and CPU is the servers' µs for a payment, with checkers. No answer was wrong or missing, and every audit balanced. No run without a fault had an election.

| case | | p50 | p99 | worst second's p99 | longest | over 2 s | CPU | cores stolen |
|---|---|---|---|---|---|---|---|---|
| calm `retail`, no cap | before | 286, 238, 238 | 573, 454, 474 | 646, 608, 602 | 683, 632, 629 | 0, 0, 0 | 99, 83, 82 | 3.3, 0, 0 |
|  | after | 224, 224, 219 | 518, 506, 502 | 582, 560, 547 | 606, 591, 574 | 0, 0, 0 | 52, 53, 49 | 0, 0, 0 |
| calm | before | 275, 270, 272 | 512, 470, 493 | 656, 563, 602 | 855, 708, 791 | 0, 0, 0 | 90, 85, 84 | 0.3, 0, 0 |
|  | after | 256, 258, 261 | 518, 570, 544 | 547, 659, 614 | 571, 721, 639 | 0, 0, 0 | 53, 57, 53 | 0, 0, 0 |
| `two-sites` | before | 325, 314, 317 | 1235, 1338, 1376 | 1408, 1472, 1530 | 1640, 1702, 1705 | 0, 0, 0 | 98, 92, 88 | 0, 0.1, 0 |
|  | after | 294, 288, 293 | 992, 973, 928 | 1133, 1082, 1050 | 1192, 1133, 1088 | 0, 0, 0 | 58, 58, 59 | 0, 0, 0 |
| `cut-off` | before | 294, 299, 302 | 1242, 1178, 1222 | 1402, 1312, 1370 | 1555, 1476, 1781 | 0, 0, 0 | 89, 91, 86 | 0, 0.1, 0 |
|  | after | 282, 283, 278 | 883, 909, 915 | 1005, 1062, 1190 | 1155, 1242, 1262 | 0, 0, 0 | 57, 56, 58 | 0, 0, 0 |
| `late` | before | 309, 304, 298 | 1325, 1414, 1530 | 1466, 1491, 1626 | 1656, 1732, 1866 | 0, 0, 0 | 87, 92, 87 | 0, 0.2, 0 |
|  | after | 288, 282, 307 | 1395, 1178, 1325 | 1587, 1306, 1389 | **1648**, 1359, 1445 | 0, 0, 0 | 55, 52, 62 | 0, 0, 0.5 |
| `thin` | before | 368, 582, 317 | 1869, 2150, 1568 | 2010, 2291, 1728 | 2275, 2588, 1884 | 1792, 73440, 0 | 91, 93, 89 | 0, 0, 0 |
|  | after | 283, 288, 288 | 1331, 1286, 1197 | 1491, 1370, 1370 | **1543**, 1432, 1422 | 0, 0, 0 | 58, 57, 57 | 0, 0, 0 |
| `--wan lossy` | before | 368, 371, 371 | 560, 605, 624 | 595, 755, 826 | 898, 952, 967 | 0, 0, 0 | 86, 85, 84 | 0, 0, 0 |
|  | after | 406, 518, 400 | 1018, 1357, 877 | 1082, 1395, 979 | 1106, **1570**, 1089 | 0, 0, 0 | 58, 56, 50 | 0, 0, 0 |

No payment took two seconds afterwards, and `two-sites` and `cut-off` keep 1.5 s. **`late`, `thin` and the lossy network each miss it in one run of three.**

**The lossy network has become worse, and so has the calm p99.** We think that is the step from idle, now that [no rating opens a window](../after-the-election.md#windows-without-the-rating), but did not trace it.
The step is a tenth of so short a run, so it sets the p99. The calm aims of 200 and 350 ms are for a whole minute, but the median misses its aim in any case.
