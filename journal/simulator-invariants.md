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

## 100,000 fresh seeds

**Ten of 100,000 seeds failed at 2d3091f,** so the goal of none is not met. Nine missed the 10 s for settling a payment, each
beside two sites that stayed faulty. None lost or doubled money, or broke a rule of replication.

The runs were 9,000 seeds from each of 7980000000, 7981000000 and 7984000000 to 7987000000 in steps of a million, and 4,500,
6,500, 11,000, 13,500, 500, 2,000, 4,000 and 4,000 seeds from 8080000000 to 8087000000 in the same steps.
The causes below are read from the traces. None has been confirmed by a fix.

| seed | wait | what the trace shows |
|---|---|---|
| 8083007803 | 25.4 s | A shard's leader at a flapping site kept its place until it found its links lossy. |
| 7980007709 | 11.7 s | A follower that the group needed stayed for 9 s with a checkpoint's source behind a thin link. |
| 8083009175 | 11.7 s | A shard's leader behind a thin link was never evicted, while ranges were moving. |
| 7986003605 | 11.1 s | Two leaders in a row committed nothing, beside a flapping site and a half-cut one. |
| 8087001512 | 10.4 s | Two leaders in a row each committed nothing for 3.5 s, beside a flapping site and a black hole. |
| 8083006798 | 10.4 s | One leader committed nothing, a flapping site led, and then a hung disk was elected. |
| 8083004247 | 10.2 s | Two leaders committed nothing, and the third was lost at once, beside a flapping site and a black hole. |
| 8083010612 | 10.1 s | A site that loses one lane was elected twice in a row. |
| 8081001477 | 10.0 s | A follower that the group needed fetched one checkpoint after another, first from a site that loses one lane. |
| 8082001429 | | "Found damage, though its disk is sound." The disk was not: a bad sector had been put into a blob's `.part` file. The simulator follows damage by file name, and lost it at the renaming. That check is not yet mended. |

One more failed afterwards, among the 320 fresh seeds of `.ci/run sim` at e214baa, and is not mended. In seed 2713069323 a coordinator's
leader stayed at a site with a thin link and a cut one, and a second site stayed down. A follower at a healthy site was still over 100 entries behind after 50 s,
so the cluster did not come to rest. It fails at 2d3091f too. The likely cause, from reading the code, is that a follower pulls only while it
hears the leader's heartbeats, and a leader that commits without it stays in place.

These runs came before it. All but the first were stopped when the next fixes were ready, which [liveness](liveness.md) describes.

| code | seeds | failed |
|---|---|---|
| 6141929 | 32,000 | 12: three panics, and nine too slow |
| six builds on the way, in order | 13,019; 31,383; 22,375; 15,456; 8,447; 16,339 | 4; 4; 1; 0; 1; 0 |
| the last build but one | 1,801 | 2, of 10.0 and 12.8 s, for which nothing was changed |

One of the second build's four broke a rule of replication: a new leader counted as recovered before its log was on its disk.
[The bugs](bugs.md) have it.

With `--fault each`, 960 fresh seeds of 2d3091f all kept the two seconds: 120 from each of 9380000 to 9387000 in steps of 1,000.
But `--fault thin` failed 2 of 300 seeds from 9100000 just before that commit, with 2,093 ms at worst.

## Limits

- The client and the gateway are not simulated. The stand-in tries the next site every 600 ms.
- Plans with a shard backlog of 5,000 bytes get smaller bursts, since such a shard settles only some 250 payments a second.
