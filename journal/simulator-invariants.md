# A simulator that looks inside, and does not heal everything

## The problem

The first simulator passed 110,000 seeds while the system could lose a coin or stop for good. It looked only at what
clients saw, healed every partial fault before it judged progress, and settled 55 payments a seed. Seven bugs planted in
replication and storage got through it.

## What changed

**Rules are checked after every event** (`sim/invariants.go`). We considered three ways to see a replica. Reading its
fields would tie the simulator to one design. Opening each log at each commit would, by our estimate, cost over a second a
seed; we did not build it. So the simulated disk reports the bytes that each sync makes durable, `storage.Records` parses
them, and the rest comes from the health report. The replica was then rewritten without a change to how it is observed.

**Bandwidth is shared as TCP shares it.** Each lane of each link is a flow, and flows take turns at one 50 ms buffer.

**Traffic comes from package `workload`**, about 350 confirmed payments a seed at 0.35 to 0.5 s of CPU, measured on a
busy machine. Before, it was 55 at 0.11 s.

**`--fault` times a steady load** through one named fault (`sim/timed.go`). Our first model let a delayed frame of the log
be overtaken, which TCP does not allow. It showed waits of 106 s under `leaky`; with frames kept in order they were 0.4 s.

## Catching the seven bugs

A planted bug that says "caught by the simulator" must fail three of the first 1,000 seeds.

| bug | invariants alone, of 400 | six times the traffic, of 400 | at last |
|---|---|---|---|
| heartbeat-acks-unsynced | 75 | | |
| any-nonce-vouches | 19 | | |
| compact-no-dirsync | 6 | 8 | |
| logbase-by-index | 0 | 2 | the third failed seed was 110 |
| install-keeps-conflicting-tail | 0 | 1 | 6 of 300 |
| compact-past-checkpoint | 0 | 0 | 18 of 300 |
| stale-term-ack | 0 | 0 | 5 of 300 |

We guessed that invariants and traffic would do. The last four also needed states that independent faults seldom make:
logs that disagree at length (`fork-log`), every disk slow at once, very short logs, and a power cut at the end of another fault.

## Limits

- The client and the gateway are not simulated. The stand-in tries the next site every 600 ms.
- Plans with a shard backlog of 5,000 bytes get smaller bursts, since such a shard settles only some 250 payments a second.
