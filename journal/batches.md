# How batches are sized

[One batch interval](batch-interval.md) has since replaced the rule that was chosen here.

## The problem

Each batch costs the same fsyncs, frames and wake-ups on every replica that it touches, however few
payments it holds. Each moment spent gathering one is added to every payment's wait.

## The rules

| rule | a coordinator's leader sends what it has |
|---|---|
| **beat** (today) | at once after a quiet spell, and otherwise every 10 ms ([now up to 25](cpu.md#longer-beats-when-busy)) |
| **one-in-flight** | whenever its last entry has committed, so that the network sets the pace |
| **four-in-flight** | whenever fewer than four of its entries are uncommitted |
| **by-size** | at 512 payments, or when the work has waited 20 ms |

Commit `9493a0d` adds the last three, and `746edc7` removes them. Shards kept their own beat of 5 ms.

```
git checkout 757e94a
go build -ldflags "-X kestrel.example/kestrel/internal/coordinator.trial=by-size" ./cmd/kestrel-lab
./kestrel-lab bench --local --wan reference --workload retail --rate 170000 --duration 10s --json
```

Three alternating runs of each on a quiet 32-core machine. Every payment was confirmed.

| 170,000 a second | p50, ms | p99, ms | server CPU, µs a payment |
|---|---|---|---|
| beat | 196\*, 144, 143 | 370\*, 219, 229 | 107\*, 96, 96 |
| one-in-flight | 219, 203, 226 | 314, 310, 346 | 80, 72, 80 |
| four-in-flight | 190, 182, 186 | 291, 286, 278 | 81, 76, 80 |
| by-size | 142, 144, 142 | 221, 234, 227 | 97, 101, 99 |

\* The machine's host took CPU away from this run.

At `--rate 1000` the clusters ran side by side, on 1 coordinator and 2 shards each.

| 1,000 a second | p50, ms | p99, ms | server CPU, cores |
|---|---|---|---|
| beat | 114, 114, 112 | 156, 152, 150 | 2.8, 2.6, 2.6 |
| one-in-flight | 134, 132, 132 | 181, 180, 182 | 1.6, 1.5, 1.5 |
| four-in-flight | 122, 120, 120 | 168, 172, 174 | 2.4, 2.2, 2.3 |
| by-size | 119, 118, 120 | 161, 160, 158 | 2.1, 1.9, 2.0 |

## The choice: the beat

At the peak, self-clocking saves a fifth of the CPU and costs 40 to 80 ms at the median; with one in flight it
misses the 300 ms target. We expected four in flight to behave like a beat of 10 ms, a quarter of
the round trip. It behaves much like one in flight. Our explanation is that nothing spaces the four
out: they leave together, commit together, and are replaced together. The rule also holds payments
back just when the log is slow.

By size matches the beat at the peak, where 512 payments take 6 ms to gather. But its two numbers
suit one rate only. Below it every batch waits out the timeout, and above it there are ever more
batches. The beat has one number, which bounds both the wait that it adds and the batches in a
second, at any rate. Its price shows at the low rate: it is the quickest there, but spends 2.6 cores
on batches of ten payments.
