# Overload in the simulator

2027-01-05, measured at 0e5d491. Current. It adds to [the simulator](simulator.md).

**The problem.** A burst of one second made real leaders evict one another for up to 19 s, and a late return of two sites left
payments in doubt for 40 s. The simulator passed 960 of 960 timed seeds on the same code. Its work took no time, its load never
changed, and its clients gave up once 5,000 payments waited. So it had no overload to recover from.

**What it does now.** `kestrel-lab sim --fault NAME` runs `burst`, `noisy`, `one-port`, `outage` and `late-return`, and `recovery` runs
the five in turn. `--timeline` prints each second's waits, leaders and evictions.

- The load is always 1,000 payments a second, each with two inputs and two outputs. One in ten waits for another's confirmation.
- The seed draws the load's share of the *capacity*, from 0.1 to 0.8, and the size of a burst or an outage, up to twice the named one.
- The capacity is measured. A rehearsal runs a cluster without limits at that rate, and notes what the busiest site sends and what the
  busiest replicas do. Two seeds in three then get links of just that speed, and the third gets processors of just that speed.
- A replica's work costs time by the frames that it takes and sends. While it is busy, its frames and timers wait in one queue.
- Production's limits on bytes and payments shrink with the capacity, for which 250,000 a second stands. Lengths of time stay as they are.

The bounds are those of the named faults at a load of 0.4. If a larger fault or load leaves a backlog that must take longer to drain, the
bound grows by twice that difference. The bound on doubt grows in the same way with the bytes that the returning sites have missed.
It allows 10 s, and one and a half times what both would need to fetch from one survivor, which is about three times the least that the links allow.
At every size, a burst or noise may cause no change of leader at all, and there may be no relapse. A leader that steps down counts as a relapse too.
Once the limit for the backlog has passed, every second's p99 must be under 500 ms, except just after a planned hand-over.
One seed in eight looks for a relapse for five minutes, and the others for 40 s.

**On the code of b6a3db1**, at the named size and a load of 0.4:

| fault | seeds | result | on real machines |
|---|---|---|---|
| `burst` | 12 | 11 fail, with 3 to 10 evictions and waits from 7 s to over 16 | 6 to 15 evictions; 12 to 19 s |
| `one-port` | 4 | all fail: payments wait until the port is opened | the same |
| `late-return` | 6 | doubt of 27 to 44 s, over 30 in three; 6 to 13 evictions | 29.5 to 75 s |
| `outage` | 4 | all pass, with up to 6 evictions | the client's resends fill its link |
| `noisy` | 4, at drawn loads | all pass | |

**Options and wrong guesses.**

- *Capacity from the traffic in calm*, as the twelve timed faults have it. At these rates heartbeats and headers are a fifth of the bytes
  at a load of 0.4, so the true capacity would be higher than the stated one. Hence the rehearsal.
- *Validators with twice the capacity* smoothed a burst so much that 0 of 6 seeds with scarce links had an eviction. Most such seeds now
  have validators that pass a burst on whole, and 7 of 8 had evictions.
- *Every byte received at one price* made a request as dear to take in as to settle. No queue in front of the log could then help. A
  byte of the log now costs four times any other.
- *The `payday` workload* has sweeps of 500 coins. In a cluster shrunk a hundred times, each is a burst of its own.

**The clients are real.** Each site has a provider, and package `sender` makes all its decisions. Its calls to the validators share one link, which
`outage` limits. Three random seeds in ten have such clients too, and so do the twelve timed faults with `--whole`, which also gives their work a cost.
The figures above were taken with a stand-in client, before `sender` was a package of its own.

**What is not modelled.** The gateway is a stand-in, since its queue is bound up with goroutines and HTTP. It refuses payments by the real rules, but
knows nothing of prices or providers' shares. The providers' links have no faults. Nor are there TCP's windows, or work that no frame causes, such as saving a checkpoint. The validators' least room for waiting
payments, 4,096, does not shrink, so they refuse later than real ones.
