# The peak, before and after the fixes to 1bac1a95

2027-01-09, at 1bac1a95 and cb985096. Current.

    kestrel-lab bench --local --workload payday --rate 170000 --duration 12s --site-mbit 1224 --fault two-sites --brief

The two commits ran in turn, three times each, on a quiet 32-core machine without IFMA. These are all the runs. None had a payment over two seconds, or a wrong answer.

| commit | median wait, ms | p99, ms | longest wait, ms | processor time for a payment, µs |
|---|---|---|---|---|
| 1bac1a95 | 267, 258, 248 | 877, 902, 1,024 | 1,102, 1,149, 1,246 | 71.7, 64.2, 60.1 |
| cb985096 | 246, 250, 259 | 877, 870, 934 | 1,055, 1,074, 1,165 | 66.3, 63.3, 68.1 |

The differences are within the runs' own spread. The load has no journal and no wallet, so what their fixes cost is not measured.
