# The baseline

2027-01-04, from 148637f to a9c316d. Current, as a record of runs.

Commit `f79bb784d57e30fbadab06a3cee67fcd87e2e84b` is the first whole version: five sites of real
processes, with signatures, TLS, fsync and the audit. Later versions are measured against it.

**Highest rate held in every run: 170,000 payments a second, with a p99 of 235 ms and 104 µs of
server CPU for each payment** (medians of three).

```
git checkout f79bb78 && go build -o bin/ ./cmd/...
bin/kestrel-lab bench --local --wan reference --workload retail --rate 170000 --duration 15s --json
```

All five sites and the load generator shared a quiet 32-core machine (AMD EPYC). The runs above
170,000 alternated, and had `--patience 10s`.

| offered a second | confirmed a second | p50, ms | p99, ms | unanswered | CPU, µs a payment |
|---|---|---|---|---|---|
| 170,000 | all | 159 | 267 | 0 | 112 |
| 170,000 | all | 147 | 222 | 0 | 104 |
| 170,000 | all | 156 | 235 | 0 | 104 |
| 220,000\* | 44,861 | never | never | 1,867,597 | 363 |
| 220,000\* | all | 242 | 405 | 0 | 93 |
| 220,000 | all | 193 | 301 | 0 | 92 |
| 260,000\* | 255,260 | 710 | 2,637 | 0 | 93 |
| 260,000\* | all | 560 | 979 | 0 | 87 |
| 260,000 | all | 301 | 499 | 0 | 84 |

\* The machine's cores spent 15 to 28 core-seconds of this run waiting for its host.

At 220,000 and at 260,000 it kept up in two runs of three, never with a p99 under 300 ms. The first
run at 220,000 is the one to remember: it did not slow down but collapsed, to a fifth of the load,
amid 7.5 million answers of "try again". None of the six runs gave a wrong answer, and each audit
balanced.

These runs are short. They begin with 30 coins for each payment a second, and end before any
outcome is sealed, so they flatter the baseline beside a run of minutes.

At 20,000 a second for 20 s, on a busy machine, the baseline's `retail` had a p99 of 191 ms and cost 193 µs a payment. On
55a0774 the same command gave 158 ms and 170 µs; `conflict` gave 162 ms; and with `--lose-sites 2` the longest wait was
1,240 ms. One run each, with every answer right and every audit balanced.
