# The simulator

2027-01-04, from 12c3268 to 7b0be9f. Current. [Overload](simulated-overload.md) and [narrow faults](simulated-faults.md) were added later, and remove several of the limits listed here.

The first part built it. The second made it look inside replicas, and leave faults in place.

## The first simulator

2027-01-04, from 12c3268 to a120e68.

Real processes show a bug once and not again. The simulator runs the production validator, router, audit,
coordinator, shard, replica and storage code on one seeded clock, network and disk (`internal/lab/world`), and gives
the history to the same checker as chaos does. The gateway, the transport and the client are not in it.

### Decisions

**Background work is a coroutine that stops at each sync.** Running it whole at one instant would be simpler, but then
no crash and no other work could come between writing a blob and naming it in the manifest. Only the coroutine was
built.

**The faults stop where the promise does** (`model.go`). Crashes, pauses and cuts are unlimited. At most two replicas
of a group have a disk that has forgotten, and while one has forgotten without a trace, at most two are faulty in any
way. Writing that down showed a case that the design had not named: a flipped bit in the log's last record looks like
a torn write, so it counts as traceless.

**The ending is as mean as it may be.** In about half of the runs only three sites are healed, and the other two stay
dead or go on being abused. Every payment must be settled within 10 s, the mark, and not the promise's 30. Two of the
[bugs](bugs.md) were found by that alone.

**Each seed leaves out some kinds of fault and traffic,** so that a rare kind is common in some runs.

### Can it fail?

We put bugs into the code by overlay and counted the seeds that failed, of 600.

| bug | seeds | after the mix was changed for it |
|---|---|---|
| the log is not synced | 198 | |
| a restarted replica votes at once | 130, in a run that was cut short | |
| an Admit does not check expiry | 104 | |
| confirmed before the Admit is committed | 25 | |
| a closed batch reopens | 23 | |
| a Resolve is no marker | 9 | |
| the supply does not wait for mints | 1 | 4 |
| a look-up is answered without a round | 1 | |
| two clocks can move log time | 0 | 37 |
| a restored copy polls | 0 | 3 |
| a poll backs a stale log | 0 | |
| a fenced leader takes "closed" for "busy" | 0 | |
| nobody polls during a swap | 0 | 0 |

Our wrong guess was that independent random faults would be enough. They seldom made two clocks wrong together or
left a lagging pair with one witness, and only 1 of the first 100 seeds orphaned a batch. So those became faults of
their own, and faults now come while payments are under way.

The last three rows are still missed. By our reasoning the first matters only beyond the fault model, with three
faulty sites and a traceless disk, and the second is harmless, since only a horizon fences and it closes a logged
batch only once that is resolved. The third was a real bug, which the first mix found in 7 of 3,000 seeds; we did not
measure how often the present one does. A story in `internal/replica` now holds it.

A change to the mix, or to the code's timing, changes what every seed does. So the seeds that once failed are kept as
a test, but it is the story written for each bug that guards against it.

### Runs

All from seed 1, on a 32-core machine at a load average of 50 to 250 from other work. The mix grew up to 65fd4aa.
Runs that end in odd numbers were stopped, to go on with newer code or for lack of time.

| commit | seeds | failed | confirmed | faults | longest doubt | CPU a seed |
|---|---|---|---|---|---|---|
| 973ecc0 | 3,000 | 7 | 136,036 | 33,594 | 8.4 s | 104 ms |
| c287b43 | 12,000 | 1 | 544,590 | 133,942 | 9.6 s | |
| c287b43, with a wider mix | 4,000 | 0 | 209,938 | 44,492 | 9.2 s | 115 ms |
| 1e3971b | 6,173 | 0 | 323,214 | 68,656 | 9.3 s | |
| 58c4774 | 23,835 | 3 | 1,322,931 | 270,044 | 11.5 s | 126 ms |
| 65fd4aa | 23,582 | 2 | 1,268,489 | 294,634 | 9.5 s | 152 ms |
| 6fd410e | 2,404 | 0 | 131,061 | 30,075 | 7.3 s | 146 ms |
| 028b131 | 11,148 | 0 | 607,433 | 139,132 | 7.9 s | 173 ms |

Then three runs of fresh seeds, 2,000 on each of 55 machines, about 80 s each:

| commit | seeds | failed | confirmed | faults | audits | longest doubt |
|---|---|---|---|---|---|---|
| fd85f35 | 110,000 from 1,000,000 | 4 | 5,968,814 | 1,381,135 | 654,286 | never resolved |
| 6d9aeba | 110,000 from 2,000,000 | 2 | 5,983,615 | 1,387,699 | 658,127 | never resolved |
| 55a0774 | 110,000 from 4,000,000 | **0** | 5,998,632 | 1,390,355 | 661,048 | 9.3 s |
| 40cc2e3, later and on one machine | 60,000 from 26,318,117,333,764 | **0** | 3,249,554 | 760,324 | 346,072 | 9.4 s |

Every failure was a group that stopped or was slow; none was a wrong answer. Each is in [the list of bugs](bugs.md).
Over its 55 machines the third run reached 74 rare paths, the rarest 152 times. A rate of failure that went from four to
two to none suggests that there are more to find, at about one in 100,000 seeds.

### Not covered

- Pruning: the checker has no answer for "too old to say".
- Size. A run has at most 200 coins in genesis and some hundreds of payments, and computing takes no time in it, so
  it says nothing of overload that feeds on itself.
- More than two disks of a group forgetting at once, where the cluster should stop rather than guess.
- A process that loops within one call hangs the run instead of failing it.

## A simulator that looks inside, and does not heal everything

2027-01-04, from 44a5ad9 to 7b0be9f.

### The problem

The first simulator passed 110,000 seeds while the system could lose a coin or stop for good. It looked only at what
clients saw, healed every partial fault before it judged progress, and settled 55 payments a seed. Seven bugs planted in
replication and storage got through it.

### What changed

**Rules are checked after every event** (`sim/invariants.go`). We considered three ways to see a replica. Reading its
fields would tie the simulator to one design. Opening each log at each commit would, by our estimate, cost over a second a
seed; we did not build it. So the simulated disk reports the bytes that each sync makes durable, `storage.Records` parses
them, and the rest comes from the health report. The replica was then rewritten without a change to how it is observed.

**Bandwidth is shared as TCP shares it.** Each lane of each link is a flow, and flows take turns at one 50 ms buffer.

**Traffic comes from package `workload`**, about 350 confirmed payments a seed at 0.35 to 0.5 s of CPU, measured on a
busy machine. Before, it was 55 at 0.11 s.

**`--fault` times a steady load** through one named fault (`sim/timed.go`). Our first model let a delayed frame of the log
be overtaken, which TCP does not allow. It showed waits of 106 s under `leaky`; with frames kept in order they were 0.4 s.

### Catching the seven bugs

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

### 100,000 fresh seeds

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

These runs came before it. All but the first were stopped when the next fixes were ready, which [liveness](earlier-leader-rules.md#going-on-beside-two-faulty-sites) describes.

| code | seeds | failed |
|---|---|---|
| 6141929 | 32,000 | 12: three panics, and nine too slow |
| six builds on the way, in order | 13,019; 31,383; 22,375; 15,456; 8,447; 16,339 | 4; 4; 1; 0; 1; 0 |
| the last build but one | 1,801 | 2, of 10.0 and 12.8 s, for which nothing was changed |

One of the second build's four broke a rule of replication: a new leader counted as recovered before its log was on its disk.
[The bugs](bugs.md) have it.

With `--fault each`, 960 fresh seeds of 2d3091f all kept the two seconds: 120 from each of 9380000 to 9387000 in steps of 1,000.
But `--fault thin` failed 2 of 300 seeds from 9100000 just before that commit, with 2,093 ms at worst.

### Limits

- The client and the gateway are not simulated. The stand-in tries the next site every 600 ms.
- Plans with a shard backlog of 5,000 bytes get smaller bursts, since such a shard settles only some 250 payments a second.
