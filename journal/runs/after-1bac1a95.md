# The peak, before and after the fixes to 1bac1a95

2027-01-09, at 1bac1a95, cb985096, 6580c274 and deb7af83. Current.

    kestrel-lab bench --local --workload payday --rate 170000 --duration 12s --site-mbit 1224 --fault two-sites --brief

Each pair of commits ran in turn, three times each, on a quiet 32-core machine without IFMA. These are all the runs. None had a payment over two seconds, or a wrong answer.

| commit | median wait, ms | p99, ms | longest wait, ms | processor time for a payment, µs |
|---|---|---|---|---|
| 1bac1a95 | 267, 258, 248 | 877, 902, 1,024 | 1,102, 1,149, 1,246 | 71.7, 64.2, 60.1 |
| cb985096 | 246, 250, 259 | 877, 870, 934 | 1,055, 1,074, 1,165 | 66.3, 63.3, 68.1 |
| 1bac1a95 again | 272, 256, 261 | 922, 909, 928 | 1,389, 1,135, 1,150 | 74.2, 65.6, 66.3 |
| 6580c274, at level 2 | 262, 261, 256 | 928, 883, 870 | 1,148, 1,081, 1,143 | 69.4, 66.5, 66.7 |
| 1bac1a95 once more | 328, 262, 253 | 1,286, 896, 883 | 1,524, 1,184, 1,195 | 76.7, 67.2, 64.8 |
| deb7af83, with wider tags | 270, 267, 267 | 941, 896, 877 | 1,241, 1,138, 1,138 | 71.7, 67.8, 67.8 |

The differences are within the runs' own spread. With wider tags the busiest site sent 399 to 418 bytes a payment, against 346 to 391. The load has no journal and no wallet, so what their fixes cost is not measured.

## With a client that asks two sites

This is 301154c3 with `OneSite` off in `Cluster.ClientConfig`, as it is in the Go client by default. The journal stayed off. No answer was wrong.

| case | commit | settled a second | median wait, ms | longest wait, ms | processor time, µs | cores that the host took |
|---|---|---|---|---|---|---|
| 170,000 a second, no fault | 1bac1a95 | all | 570, 229, 218 | 1,479, 532, 578 | 79.6, 69.7, 59.7 | 7.0, 3.2, 0.0 |
| | two sites | **141,083, 145,058, 166,504** | 1,715, 2,048, 1,242 | **5,657, 6,038, 2,628** | 117, 117, 110 | 4.7, 5.0, 4.0 |
| 100,000 a second, `two-sites` | 1bac1a95 | all | 246, 368, 238 | 1,206, 1,867, 999 | 73.7, 85.3, 70.8 | 1.1, 8.8, 0.6 |
| | two sites | all | 662, 518, 534 | 1,777, 1,530, 1,595 | 123, 111, 115 | 4.1, 0.1, 1.1 |

## With questions to the second site

From 12412f6c on, the benchmark has all the client's defaults, with its journal ([bug 1600](../bugs/1600-second-site-doubles-the-work.md)). Every run settled the whole peak.

| case | commit | median wait, ms | longest wait, ms | processor time, µs | cores that the host took |
|---|---|---|---|---|---|
| no fault | 1bac1a95 | 235, 211, 211 | 583, 416, 390 | 70.2, 58.3, 59.2 | 2.2, 0.0, 0.1 |
| | 12412f6c | 262, 240, 254 | 551, 625, 651 | 75.1, 63.2, 70.3 | 1.9, 0.0, 0.6 |
| `two-sites` | 1bac1a95 | 291, 248, 264 | 1,114, 1,166, 1,243 | 75.7, 64.2, 69.1 | 3.4, 0.1, 0.7 |
| | 12412f6c | 307, 294, 317 | 1,330, 1,174, 1,451 | 77.9, 72.9, 80.7 | 0.3, 0.1, 2.6 |

## With the fixes up to 2320

The same two cases at 4736fa4f, without IFMA. No answer was wrong.

| case | commit | median wait, ms | longest wait, ms | processor time, µs |
|---|---|---|---|---|
| no fault | 1bac1a95 | 259, 210, 210 | 1,208, 395, 428 | 72.3, 59.3, 56.4 |
| | 4736fa4f | 246, 243, 242 | 607, 592, 537 | 69.4, 66.1, 66.8 |
| `two-sites` | 1bac1a95 | 250, 258, 253 | 1,168, 1,235, 1,177 | 63.1, 69.5, 67.2 |
| | 4736fa4f | 320, 280, 288 | 1,355, 1,228, 1,516 | 79.1, 69.9, 74.2 |

## With the fixes up to 2540

2027-01-10. The case `two-sites` at 8189f56c, without IFMA, in turn with two earlier commits. No answer was wrong.

| commit | median wait, ms | longest wait, ms | processor time, µs | cores that the host took |
|---|---|---|---|---|
| 1bac1a95 | 285, 258, 259 | 1,121, 1,054, 1,187 | 74.4, 68.7, 66.0 | 1.0, 0.5, 0.0 |
| 8189f56c | 547, 307, 298 | **2,401**, 1,495, 1,368 | 87.6, 79.6, 72.5 | 1.5, 0.5, 0.0 |
| 4736fa4f | 357, 322, 302, 301, 302, 294 | 1,753, 1,327, 1,352, 1,340, 1,188, 1,208 | 82.8, 78.1, 74.3, 76.3, 73.4, 74.9 | 0.1, 0.4, 0.0, 0.1, 0.0, 0.1 |
| 8189f56c again | 288, 314, 301, 298, 282, 299 | 1,520, 1,372, 1,407, 1,203, 1,381, 1,363 | 76.1, 81.1, 77.3, 71.6, 73.0, 77.7 | 0.2, 1.0, 0.6, 0.0, 0.0, 0.0 |

The fixes since 4736fa4f cost nothing that these runs can show. In the run that missed, 18,215 payments took over two seconds, as the two sites returned. We infer that cores were short, and did not trace it.

## Other faults and changes

    kestrel-lab faults --rate 170000 --site-mbit 1224 --only CASE

These are all the runs. No answer was wrong or missing. The last column is the most cores that the host took in one second, where the report gave it.
The first eight cases ran on the product code of 9b5b5c7c, with one site's word. The others ran on that of 12412f6c, with the defaults. Six more are [below](#without-the-vector-unit). The changes `add-shard`, `drain-shard`, `add-coordinator`, `add-validator`, `move-replica`, `rotate-authority` and `backup` have run only beside the loss of two sites.

| case | longest wait, ms | cores taken |
|---|---|---|
| `add-shard+two-sites` | 1,994, 1,067, 1,129 | 4.7, -, 1.3 |
| `drain-shard+two-sites` | 1,308, 1,361, 1,604 | 1.0, 2.5, - |
| `add-coordinator+two-sites` | 1,117, 1,119, 1,112 | |
| `move-replica+two-sites` | 1,108, 1,175, 1,160 | -, 2.5, - |
| `restart` | 757, 740, 748 | 2.6, -, - |
| `restart+two-sites` | 1,367, **3,196**, 1,334 | 2.4, 0.2, 1.9 |
| `partial-cut` | 1,623, 1,792, 1,465 | |
| `thin-machine` | 1,546, 1,433, 1,396 | |
| `cut-off` | **28,333**, 1,389, 1,828 | 20.5, 4.8, 5.9 |
| `late` | 1,455, 1,457, **2,507** | 2.6, 6.4, 8.2 |
| `thin` | 1,587, 1,637, 1,744 | 4.6, -, 2.6 |
| `mute` | 1,693, 1,206, 1,349 | 11.1, -, - |
| `black-hole` | 1,203, 1,309, 1,227 | |
| `stutter` | 1,344, 1,983, 1,299 | -, -, 3.1 |
| `slow-validator` | 1,086, 1,139, 1,357 | -, 4.3, - |

In the run of 28 s the host took 10.8 cores on average. The cluster settled only 10,741 a second, with 22 elections. That is a collapse, and more than the missing cores explain ([bug 75](../bugs/75-scarce-processors.md)).

## Without the vector unit

These ran at d203a3fd, on a machine whose processor lacks IFMA, and whose host was busy. Only the end of each report was kept, so most figures are missing.

| case | runs within their bounds | longest wait, ms |
|---|---|---|
| `cut-off-machine` | 3 of 3 | |
| `backup+two-sites` | 3 of 3 | 1,277, 1,415, 1,375 |
| `wipe`, `late-machine`, `add-validator+two-sites` | **2 of 3** each | The misses were all in one run, in which the host took 1.1 cores on average, against 0.2 and 0.1. |
| `rotate-authority+two-sites` | **0 of 3** | |

The last case ran three more times, at e9f964fd. No answer was wrong.

| longest wait, ms | cores that the host took, on average and at most |
|---|---|
| **2,039** | 1.0, 6.3 |
| **2,983** | 0.9, 11.0 |
| **over 45,000** | 5.0, 15.9 |

In the first two, the loss of two sites cost 1.6 s, and the longest wait came amid the later restarts. The third collapsed: it settled 125,515 a second, with 83 elections, and 7 million payments were given up (bug 75).
We did not run this case at 1bac1a95, or with the vector unit.
