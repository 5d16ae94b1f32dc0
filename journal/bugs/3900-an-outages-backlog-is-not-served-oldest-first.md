# 3900. An outage's backlog is not served oldest first

Open. 2027-01-10. No answer is wrong. A second reader found it, with `kestrel-lab sim --level 2 --fault recovery --seed 503 --timeline`.

Three sites are frozen for a minute, with the links two thirds full. Afterwards the links stay full, and the backlog shrinks steadily. But the longest wait grows by
0.7 s in each second until the very end, so new payments still pass old ones, as in [3001](3001-new-payments-starve-old-ones.md).

| | longest wait | backlog gone after |
|---|---|---|
| 1952eb96 | 109 s | 140 s |
| with [credit](../credit.md) | 172 s | 175 s |

Served oldest first, none would wait much longer than the outage. It is one seed, and the cause has not been traced.
