# The peak, before and after the fixes to 1bac1a95

2027-01-09, at 1bac1a95, cb985096 and 6580c274. Current.

    kestrel-lab bench --local --workload payday --rate 170000 --duration 12s --site-mbit 1224 --fault two-sites --brief

Each pair of commits ran in turn, three times each, on a quiet 32-core machine without IFMA. These are all the runs. None had a payment over two seconds, or a wrong answer.

| commit | median wait, ms | p99, ms | longest wait, ms | processor time for a payment, µs |
|---|---|---|---|---|
| 1bac1a95 | 267, 258, 248 | 877, 902, 1,024 | 1,102, 1,149, 1,246 | 71.7, 64.2, 60.1 |
| cb985096 | 246, 250, 259 | 877, 870, 934 | 1,055, 1,074, 1,165 | 66.3, 63.3, 68.1 |
| 1bac1a95 again | 272, 256, 261 | 922, 909, 928 | 1,389, 1,135, 1,150 | 74.2, 65.6, 66.3 |
| 6580c274, at level 2 | 262, 261, 256 | 928, 883, 870 | 1,148, 1,081, 1,143 | 69.4, 66.5, 66.7 |

The differences are within the runs' own spread. The load has no journal and no wallet, so what their fixes cost is not measured.
