# How batches are sized

2027-01-04, from a7eddbe to 8ef65bb. The second part is current, but [its intervals](one-interval.md) and [its way of aligning validators](cpu.md#quick-while-cores-are-idle-and-cheap-when-they-are-short) have changed.

Each stage first gathered work on a timer of its own. Now only the validator does.

## How batches are sized

2027-01-04, from a7eddbe to 8ef65bb. Replaced by the second part.

[One batch interval](#one-batch-interval-in-place-of-six-timers) has since replaced the rule that was chosen here.

### The problem

Each batch costs the same fsyncs, frames and wake-ups on every replica that it touches, however few
payments it holds. Each moment spent gathering one is added to every payment's wait.

### The rules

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

### The choice: the beat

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

## One batch interval in place of six timers

2027-01-04, at 8ef65bb.

### The problem

At the peak a payment spent about 37 ms in timers that ignored each other: the client's, the gateway's, the
coordinator's, the shard's, and two on the way back. It spent 11 more being verified. The aims were a p50 and p99 of
110 and 150 ms and 50 µs of server CPU at 170,000 a second, and 120 µs on `pairs` at 20,000. **All four are missed.** The
median fell by 48 ms and the CPU at 20,000 by a quarter, but the CPU at the peak is a tenth higher than at d15d0f1.

All runs are `kestrel-lab bench --local` for 7 to 12 s, in turns on an otherwise idle 32-core EPYC virtual machine.
Such machines differ, and drift by a tenth within minutes, so compare only within a table.

### Where it stands

8ab6713 against d15d0f1. It also has followers' answers, the Admit without hashes, and five more processes for the map.

| | p50, ms | p99, ms | µs a payment |
|---|---|---|---|
| `retail`, 170,000 a second: d15d0f1 | 166, 168, 166 | 227, 227, 227 | 55.7, 57.2, 56.8 |
| now | 119, 116, 118 | 210, 186, 195 | 63.7, 60.5, 62.9 |
| `pairs`, 20,000 a second: d15d0f1 | 118, 118, 118 | 159, 158, 162 | 166, 175, 173 |
| now | 107, 103, 106 | 142, 136, 146 | 141, 116, 130 |
| `retail`, 1,000 a second, one run: d15d0f1; now | 113; 102 | 148; 142 | 1,923; 1,357 |
| `conflict`, 100,000 a second, one run: d15d0f1; now | 143; 106 | 192; 189 | 89; 93 |

The host kept the new build's processors waiting for 1.5 to 5.4 s a round, and the old one's for 0.3 to 1.9 s.
The commit before this work had 138 and 140 ms, 189 and 190 ms, and 56 and 58 µs at the peak, where the first version
of it had 117, 172 and 62.5 on the same machine. So 22 of the 48 ms are this work's, and so is most of the extra CPU.

### Two designs

In both, only the validator gathers on a timer, and a shard logs orders as they come.

- **Aligned** (kept). A coordinator waits until it has heard from every validator that is sending. It tells each how
  long it waited, and the validator puts off its next batch by a sixth of that. Nobody is ever told to be earlier, so
  all settle on the latest, and there is no deadline to miss by a millisecond.
- **By size** (f20e452, removed by 9617560). Validators are left alone. A coordinator sends 512 payments as soon as it has them.

| at 704c8bc | p50, ms | p99, ms | µs a payment |
|---|---|---|---|
| `retail`, 170,000: **aligned** | 123, 120, 117 | 293, 190, 183 | 70.3, 66.5, 61.3 |
| by size | 113, 111, 114 | 181, 162, 194 | 75.7, 71.9, 79.6 |
| aligned, with an interval of 16 ms | 117, 117, 117 | 193, 227, 189 | 71.3, 70.5, 71.3 |
| aligned, with one coordinator | 134, 132, 137 | 204, 219, 224 | 61.2, 59.3, 64.0 |
| `pairs`, 20,000: **aligned** | 110, 108, 107 | 145, 152, 154 | 161, 149, 139 |
| by size | 118, 116, 116 | 163, 160, 161 | 171, 154, 151 |
| aligned, without package `rawio` | 110, 107, 106 | 154, 142, 137 | 172, 156, 141 |

By size is 7 ms quicker at the peak, for 9 µs more. Below the peak it is slower and dearer, and above it its batches
multiply with the rate. Passing every Submit straight on took 106 and 152 ms and 71.6 µs in one earlier run.

### Smaller choices

- **Decoding while gathering.** Half of a signature's cost is decoding two points, which needs no batch. Doing that as
  payments arrive took the median from 128 to 117 ms and cost 2 to 4 µs, in single runs.
- **A longer interval under 40,000 a second.** With 20 ms at every rate, `pairs` at 20,000 had 92 and 119 ms and 149 µs
  (one run). Doubling it spends about 13 ms of a wait that is within its aim. Its saving was not timed by itself.
- **The leader's word on its own disk.** A leader left it to its next entries if its last two writes were close
  together. Aligned batches come in close pairs and then pause, so it now waits 12 ms for entries and then sends it.
- **Sockets that do not wake the runtime's monitor** (`rawio`) saved 2 to 10 µs at 20,000 a second, in each of three pairs of runs.
- One thread for each replica saved about 8 µs of the replicas' 71 at 20,000 a second, in one run. We left it, since a checkpoint would then hold up the loop.

### What is left

Of 61 µs at the peak, signatures take 20.5, applying logs about 12, and Go's scheduler and monitor 7. At 20,000 a second,
with an interval of 20 ms, the scheduler and monitor took 41 of 158: each frame passes through three goroutines, and
each step wakes a thread. Handling a frame on the goroutine that reads it is the next thing to try. The replica's
`refresh` on every frame, which we suspected, is under 0.1 µs at the peak.

### Large clusters, and idle ones

From `go test ./internal/lab/scale -bench Groups -benchtime 1x`; [the earlier figures](runs/scale.md#hundreds-of-groups-and-what-would-limit-1000-machines) are in brackets.

| groups | 10 | 50 | 200 |
|---|---|---|---|
| frames a payment | 0.40 (0.48) | 0.58 (1.22) | 0.69 (3.23) |
| idle: frames a second for each group | 55 (123) | 55 (123) | 51 (123) |

The largest now takes 1.7 times the frames of the smallest, and the aim was 2. The interval grows to 50 ms with
the number of shards, which by arithmetic adds 15 ms to the median of the largest clusters. A
follower now answers once for the votes of many shards. The benchmark's validators now submit once an interval, as real
ones do, and not every 5 ms, which is part of the fall.

A group that has had no work for three seconds sends heartbeats every 400 ms. With heartbeats every 50 ms it sent 200
frames a second. One payment a second is enough to keep a group awake: such a cluster used 0.49 cores, against 0.32 at
d15d0f1. We did not measure a wholly idle cluster on real processes.

### Wrong guesses

- That aligned batches would wait no longer than those passed straight on. They wait for the slowest validator's
  verification, and a large batch takes longer at every later step.
- That halving the number of entries would nearly halve a replica's overhead. Heartbeats and their timers remain.
