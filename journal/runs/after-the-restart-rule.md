# The peak, before and after the fixes for lost data

2027-01-08. Did the new restart rule, and the other fixes, cost anything at 170,000 payments a second?

Each pair of commits ran in turn on one 32-core EPYC without AVX-512 IFMA, with
`kestrel-lab bench --local --workload payday --rate 170000 --duration 24s --site-mbit 1224`. The tables give the longest waits, in seconds.
A figure in brackets is the number of cores that the host took, if that was over one. No answer was wrong, and every audit balanced.

| the same lab | bccdaaf2 | 2ee3a562 |
|---|---|---|
| `two-sites` | 2.7, 1.9, 2.1 | 2.3, 1.97, 2.1 |
| `late` | 2.9, 2.7, 2.7 | 1.7 (1.2), 2.4, 1.7 |

| with [the cheaper lab](../cheaper-lab.md) too | bccdaaf2 | 5b89e373 |
|---|---|---|
| no fault | 32 (7.8), 1.2, 0.9 | never (8.4), 1.0, 1.1 |
| its server CPU, µs | 120 (7.8), 89, 87 | 137 (8.4), 89, 84 |
| `--wan lossy` | 35 (6.3), 8.9, 24 (1.2) | never (5.5), 16, 8.1 |
| `two-sites` | 33 (7.3), 1.9, 2.1 | 2.2 (1.5), 2.1, 2.3 |
| `thin` | 11 (2.6), 15 (2.0), 2.8 | 3.1, 4.4, 2.9 |

On a quiet host the ranges overlap, or the newer commit is ahead.

**On a starved host the newer one did worse, and we do not know why.** Its two such runs had 11 and 8 elections, and left 466,545 and 416,840 payments unanswered after 45 s.
Those of bccdaaf2 had no election, and answered all. Each is one run, under a loss of cores that nobody controlled.
The new delay line is one suspect, and the restart rule's elections another. Repeating this with a fixed share of busy loops would tell.

## The cause, found later that day

**It is not the restart rule, nor a want of cores. It is cores that freeze.** These runs are of `payday` on five cores, with a real-time busy loop on each for a share of the time, in random slices.
In the first three rows the kernel may move threads off a busy core. In the others each thread that last ran there is held to it for the slice, as it is when a host takes a virtual core away.

| share; longest slice | threads | commit; payments a second | elections | longest wait |
|---|---|---|---|---|
| 26%; 60 ms | move | bccdaaf2; 27,000 | 0 | 12.2 s |
| | | 5b89e373; 27,000 | 0 | 7.6 s |
| 40%; 300 ms | move | 5b89e373; 36,000, over twice what it carried | 0 | 22.7 s |
| 25%; 250 ms | held | bccdaaf2; 15,000 | 0 | 2.2 s |
| | | 5b89e373; 20,000 | 0, and one of the map | 2.0 s |
| 25%; 500 ms | held | bccdaaf2; 17,000 | 10 | 181,582 unanswered after 6 s |
| | | 2ee3a562; 17,000 | 3 | 126,895 |
| | | 5b89e373; 17,000 | 3 | 92,376 |

So bccdaaf2 has the same symptom, and here had it worst. Six of the seven leaders that logged why they left gave "no majority follows", which takes a silence of 550 ms while the leader itself runs.
We infer that a frozen core held a thread of the delay line, which carries many links. Such a network has failed, and an election is the right response. Each row is one run, and we do not have the logs of the first sighting.
