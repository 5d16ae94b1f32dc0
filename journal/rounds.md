# Confirmation in one round, or once the decision is logged

2027-01-04, from 148637f to 3fd2087. Current.

## The problem

A coordinator's leader confirms as soon as the Admit is committed and the votes are in. Nothing in
its own log yet says "confirmed", so everything rests on a successor finding the same votes.
Classic two-phase commit logs the decision first, which is easier to believe. What does the
subtlety buy?

## What was built

Commit `39c3148` adds the classic order: neither the provider nor a shard hears of a confirmation
until its Decide has been applied. Admit and Prepare still run side by side. `746edc7` removes it.

```
git checkout 757e94a
go build -ldflags "-X kestrel.example/kestrel/internal/coordinator.trial=two-rounds" ./cmd/kestrel-lab
./kestrel-lab bench --local --wan reference --workload retail --rate 170000 --duration 10s --json
./kestrel-lab bench --local --wan reference --workload retail --rate 170000 --duration 8s --lose-sites 2 --json
```

Three alternating runs of each on a quiet 32-core machine, with 2 coordinators and 4 shards. No run
had a wrong answer, an unanswered payment or a wait over 2 s.

| | one round | two rounds |
|---|---|---|
| p50, ms | 196\*, 144, 143 | 210, 198, 198 |
| p99, ms | 370\*, 219, 229 | 299, 291, 294 |
| server CPU, µs a payment | 107\*, 96, 96 | 100, 95, 97 |
| two sites lost: p99, ms | 1299\*, 1088, 1146 | 1261, 1267, 1203 |
| two sites lost: longest wait, ms | 1796\*, 1349, 1578 | 1516, 1667, 1483 |
| at 1,000 a second: p50, ms | 114, 114, 112 | 162, 161, 162 |
| at 1,000 a second: p99, ms | 156, 152, 150 | 201, 205, 203 |

\* In the first round of each set of runs, the machine's host took CPU away from it.

## The choice: one round

It saves 55 ms at the median and about 70 ms at p99: a round trip to the nearest majority, a beat
and two fsyncs. Two rounds meet the 300 ms target too, but with under 10 ms to spare, on a network
that loses few packets.

It saves no CPU, since the same entries are written either way. Through the loss of two sites the
longest waits overlap: noticing the loss takes most of that time.

In code it costs about ten lines: `flight.confirmed`, which lets a copy or a question get the answer
before the ledger has it. The real price is in the argument. Under two rounds a successor could
abort whatever its log leaves undecided, and a shard's vote would matter only to the leader that
asked. Under one, a vote has to be the same for ever and a refusal must never be taken for one
(trap 5). The variant does not cash that in, so we have not measured how much shorter its recovery
could be. It could not be much: `resume` is ten lines, and stored votes are wanted anyway to make a
repeated Prepare harmless.
