# BBR and batches

2027-01-08. Current. It corrects [the journal on messages](messages-and-wake-ups.md), whose short runs saw only BBR's first phase.

## The problem

At 170,000 a second the median wait was 273 ms, and the aim is 200. A trace of every frame showed two causes, both in TCP.

- **Pacing.** A shard's entry of 420 kB reached its followers 14 to 42 ms later than the path required, at the median. After its first phase BBR paces at about the average rate,
  so a batch takes a whole interval to leave. `ss` showed a busy connection at 64 Mbit/s, and those still in the first phase at 280 to 470.
- **Pauses.** After a step from idle, four validators of five received a third of their payments for 200 ms, and then all the rest at once. That fits BBR's measuring of the round trip, with four packets
  for 200 ms after every ten seconds. We did not see the state itself. The host used BBR by default, so the pause struck connections within a site too.

## Options

| option | result |
|---|---|
| **Restart BBR four times a second,** by choosing Reno and then BBR again, which keeps the window | see below |
| Give each connection only what it can pace out in a few ms | Reasoned, not built. Each one's estimate then falls to what it is given, and there are more writes. |
| Cubic, which does not pace | Reasoned, not built. At 0.1% loss its window is about 56 kB, so an entry takes ten connections. |
| Restart only on long paths, and only in the transport (the commit "transport: keep BBR in its first phase on a clear path") | It leaves the client's pauses. A sketch took the median at 130,000 from 254 ms to 218, but the host took far more from the first run. |

A restart is withheld while the path shows a loss or a queue, so a full link is still BBR's to judge. A queue withholds it for at most five seconds.

## Results

These are single runs at 170,000 a second, on 32 EPYC threads without IFMA, with checkers and two groups of each kind. No answer was wrong.
The host took at most 0.1 cores unless it says otherwise. The second column also has the reuse of buffers, and the third [the bound on copies to checkers](bugs/430-copies-swamp-the-checkers.md).

| | before | restarts | and the bound |
|---|---|---|---|
| `retail` from idle: p50, p99, ms | 273, 486 (24 s) | 238, 384 (24 s) | **238, 373** (60 s) |
| its replicas' µs a payment | 29.4 | 25.6 | 25.1 |
| the same with six shards and three coordinators | | collapsed (0.9 cores taken) | 211, 390 (10 s) |
| `payday`, capped, `two-sites`: longest wait, s | collapsed (2.6 cores taken) | 1.88 (0.7) | 1.63 (0.4) |
| `thin` | 2.60 (0.7) | | 2.50 |

We did not time the reuse of buffers by itself. A profile gave 0.3 µs for what it removes.

An idle cluster of two groups of each kind took 0.50 cores apart from checkers, and bccdaaf2 took 0.55 beside it. That was on a busy Zen 5 machine, with the providers' streams open.

## What is left

**The calm aims of 200 and 350 ms are missed** on that machine. With no network between the sites the median was 81 ms, with IFMA. The round trip to the leaders adds 39 on average, and consensus with its witness 65.

- **Loss.** At 0.1%, a quarter of such entries lose a packet, which costs a round trip. So more and smaller groups wait less, though they cost more.
- **The first half second** is still up to 200 ms late, while a validator's link opens connections. That is most of the slowest 1% of a minute.
- **Signatures** take 26 to 30 µs at both the validator and the checker there, or 9.7 of the servers' 14 busy threads. `--ahead` carried 250,000 a second for 8 s, with a p99 of 790 ms and two elections.
  **350,000 would take all 32 threads,** and collapsed. We had no quiet machine with IFMA, so 600,000 was not tried.
