# Leaders gathered at one site, or spread over five

## The problem

A payment waits for its coordinator's leader and for the leader of each of its shards. Gathered at
the site nearest to a majority, they talk to each other for nothing and commit in 40 ms. But that
site then sends every log to the four others, and its loss deposes every leader at once.

Both are one setting, `leaders.placement` in the cluster file.

## Waits

```
kestrel-lab bench --local --wan reference --workload retail --rate 170000 --duration 10s --leaders spread --json
kestrel-lab bench --local --wan reference --workload retail --rate 170000 --duration 8s --leaders spread --lose-sites 2 --json
```

Commit `757e94a`, three alternating runs of each on a quiet 32-core machine, with 2 coordinators and
4 shards. No run had a wrong answer, an unanswered payment or a wait over 2 s.

| | gathered | spread |
|---|---|---|
| p50, ms | 196\*, 144, 143 | 234, 214, 216 |
| p99, ms | 370\*, 219, 229 | 322, 291, 302 |
| server CPU, µs a payment | 107\*, 96, 96 | 103, 97, 100 |
| two sites lost: p99, ms | 1299\*, 1088, 1146 | 1248, 1235, 1242 |
| two sites lost: longest wait, ms | 1796\*, 1349, 1578 | 1724, 1643, 1666 |

\* In the first round of each set of runs, the machine's host took CPU away from it.

Spreading adds 70 ms to a payment, and does nothing for a failover. The sites lost, b and c, led
three of the six groups, both coordinators among them. More groups would not change much: a payment
with four coins needs up to five leaders, and with two fifths of them gone, 92% of such payments
need a lost one. Locks are held for longer too, which makes [rivals](rivals.md) slower to part.

## Bytes between sites

Counted in the simulated world, frame by frame, without TLS and TCP headers or the providers' own
traffic: 170,000 payments a second of two inputs and two outputs, on 5 coordinators and 5 shards.

```
go test ./internal/lab/scale -bench Leaders -benchtime 1x
```

| | gathered | spread |
|---|---|---|
| all links, bytes a payment | 1,342 | 1,464 |
| out of the busiest site | 1,219 (207 MB/s) | 294 (50 MB/s) |
| on the busiest link | 305 (52 MB/s) | 74 (13 MB/s) |

## The choice: gathered, and spread stays as an option

Gathered wins on waits, which matter most, and is the default. Spread is not simply worse. Gathered
leaders need 1.7 Gbit/s out of whichever site leads at the payday peak, and about 10 Gbit/s at a
million payments a second; spread ones need a quarter of that from each site. An operator whose
links are thinner than that should spread, and pay the 70 ms. The links on one machine have no limit
on bandwidth, so the waits above do not show where the two cross.

On 200 cores in separate machines, [spreading](scale.md) added 65 ms at the median and did not raise the highest rate.
