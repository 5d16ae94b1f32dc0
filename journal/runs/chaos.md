# Real processes under faults

2027-01-04, from 3a21050 to a120e68. Current, as a record of runs.

All figures are from one 32-core machine that was shared, at load averages of 85 to 320. They show what held, and say
little about speed.

## Choices

- **A fault is repaired only after the payments sent under it are answered.** With faults of fixed length, a cluster that
  recovers only when healed would pass. The same goes for a bare majority: the other two sites stay out meanwhile.
- **Each episode starts with every replica voting.** That keeps the run within two bad disks, so every violation is a bug.
- **Faults are dealt from a shuffled deck**, so that one pass of 20 episodes meets every kind.
- **An 8 s admission window and 1 MB of log.** Two runs of 8 minutes fetched 100 checkpoints, rebuilt 70 replicas under
  new identities, replaced 5 damaged files in place and noticed 11 disks that had gone back in time.

## Every run of the command

| seeds | rate asked | length | confirmed | faults | violations | longest doubt | code |
|---|---|---|---|---|---|---|---|
| 1 | 1,000 | 20 s | 20,934 | 8 | 0 | no majority lost | first version |
| 2 | 1,000 | 100 s | 108,707 | 33 | 0 | 5.5 s | |
| 3, 4, 5 | 1,500 | 150 s | 390,365 | 72 | **18,342** | 77, 71, 53 s | |
| 3, 4, 5 | 1,500 | 150 s | 683,723 | 158 | 0 | 12.7, 6.8, 6.9 s | after 74536ba |
| 6 | 20,000 | stopped | | | **waits of 44 s** | | |
| 6, twice | 20,000 | stopped | | | **stalled** | | after 589af70, then 9bd60e0 |
| 11, 12 | 1,500 | 8 min | 1,473,747 | 400 | 0 | 5.4, 4.7 s | |
| 6 | 20,000 | stopped | | | **waits of 31 s** | | |
| 6 | 20,000 | stopped | | | fell to about 9,000 a second | | after 41b49a4 |
| 6 | 20,000 | 100 s | 1,183,232 | 22 | 0 | 17.3 s | after e7357fe |
| 21 | 20,000 | 200 s | 2,649,717 | 34 | 0 | 12.4 s | |

No run that was checked had a wrong answer, a crash or a lock left over. Every violation was of the 30 seconds.
The last two runs confirmed only about 11,000 and 13,000 a second, and both missed our mark of 10 s. In each, every group
had a leader within 4 s. In the first, one shard then lost its leader for a second. The rest of the time went on the
clients' backlog of 80,000 to 120,000 payments.

## Thirty minutes, and real power cuts

Both half-hour runs had `--rate 22000`, and shared the machine with another cluster taking 50,000 payments a second.

| commit | seed | confirmed a second | confirmed | faults | audits | violations | longest doubt |
|---|---|---|---|---|---|---|---|
| fd85f35, with the gentler load | 926491298 | 19,256 | 34,708,217 | 274 | 2,298 | 0 | 18.7 s |
| 569358c | 2816590862 | 22,180 | 40,063,644 | 321 | 2,336 | 0 | 15.6 s |

**Both keep the promise of 30 s and miss our mark of 10.** The figure counts every payment that a client still holds, also
those that were refused and never in doubt. In the second run the clients had all their answers a median of 5.1 s after a
fault, and took over 10 s in 9 of 54 cases. In the worst, one site had been restored from a backup and another damaged, and
155,000 payments queued up while the other three confirmed as few as 4,000 a second. We believe that the machine was out of
processor time, but did not record its load then. Four changes to [the client's retries](../client-retries.md#when-the-client-sends-a-payment-again) and questions
brought this figure down from 77 s.

On five machines in five sites (3077440 with the changes in [the work on failover](../earlier-leader-rules.md#fitting-the-loss-of-two-sites-into-two-seconds)), at 10,000 a second with
`--cluster`, two sites lost power and came back; then all five did, and three came back. Unsynced writes were really
dropped. There was no violation in 857,804 confirmed payments, and the longest doubt was 8.0 s.
[The independent check](../independent-check.md) repeated this on the final code.

## After the changes for overload

These runs of seed 21 shared their cores with other work, and most could not carry the 14,000 a second that they asked for.

| code | cores | confirmed a second | violations | longest doubt |
|---|---|---|---|---|
| 12fd4f2, asking for 4,000 | 8 | 4,051 | 0 | 5.6 s |
| before [those changes](../overload.md#twice-what-the-cluster-can-take) | 8 | 5,399 | 0 | 14.2 s |
| 83b1ef4, which retried the newest first | 8 | 5,905 | **15,451** | 43.3 s |
| strictly oldest first | 8 | 5,020 | 0 | no majority lost in the time |
| 328a261 | 8 | 14,318 | 0 | 10.3 s |
| 328a261 | 5 | 6,588 | 0 | 11.2 s |
| 581e3b8 | 5 | 8,863 | 0 | 18.6 s |
| 40cc2e3, with the cores to itself | 8 | 14,006 | 0 | 9.8 s |

**The mark of 10 s is still missed on a starved machine, and these runs show no gain.** With processors to spare, doubt ended 3 to 6 s after a
majority's return. Without, some 120,000 payments were waiting by the time that the cluster confirmed again, and they
share it with new ones. We believe that only holding back the new ones would drain them much sooner.

## What went wrong

**The client opened a connection for every question.** After an outage the cluster stayed at about 50 payments a second,
its leaders stepping down again and again. The shared machine looked guilty, but one run stayed down while its neighbours
recovered. A unit test showed 500 questions opening 655 connections: Go's HTTP transport dials for each request that finds
none. They now share one (74536ba), and the same three seeds pass.

**The test stalled itself at 20,000 a second.** The first guess was the number of questions. Letting them share requests
(589af70) is right for providers too, but did not cure it. A profile had half of all CPU in `runtime.adjustsudogs`, with
104,000 goroutines waiting for the recorder's mutex: in Go 1.26, shrinking one waiter's stack walks the queue behind it.
The network between the sites runs in the same process, so every link stalled.

| tried | result |
|---|---|
| at most 64 goroutines at that mutex (9bd60e0) | the queue moved to the next mutex, and the clients' answers waited in it |
| 11 scenes computing at once (41b49a4) | no queue on any mutex, but about 9,000 payments a second, with 200,000 scenes waiting their turn |
| 8 for each processor, and new scenes last (e7357fe) | kept: a starved machine offers less, and `confirmed_per_s` shows it |

This changed the test after it had failed. Its limits, faults, mix of payments and seed are as they were. The last
change also dropped scenes that were over a second late, which [was undone](../bugs.md).

**The rolling restart failed three times.** Once, with a wait of 6.1 s, before the client's fix and at a load average of
320; its logs were not kept, so the cause is not known. It keeps them now. Twice, with 11 and 20 s, under the race detector
on two shared cores, which the 25 instrumented nodes saturated. Without the detector the longest wait was 1.3 s on two
cores and 0.8 s on all. It is now built only without the detector, with the same limit and load.
