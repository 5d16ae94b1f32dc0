# The simulator

2027-01-04 and 05, from 12c3268 to d3cb5e1. Current. It has five parts, in the order in which they were built. Each removes some of the limits
that the earlier ones list, and the last says [what is still left out](#what-is-still-left-out).

1. [The first simulator](#the-first-simulator)
2. [A simulator that looks inside, and does not heal everything](#a-simulator-that-looks-inside-and-does-not-heal-everything)
3. [Overload](#overload-in-the-simulator)
4. [Narrow faults, bad memory and the real map](#narrow-faults-bad-memory-and-the-real-map-in-the-simulator)
5. [One mix that needs no hints](#one-mix-that-needs-no-hints)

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

## Overload in the simulator

2027-01-05, measured at 0e5d491.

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

## Narrow faults, bad memory and the real map in the simulator

2027-01-05, measured at 601575b.

**The problem.** Outside trials of b6a3db1 lost a confirmed payment to one flipped bit, and stalled payments without bound with one blocked
port. The simulator had neither fault. Three of its other faults had been eased after seeds failed.

**What it does now.**

- `flip-coin` and `flip-outcome` flip up to eight bits in one replica of a group. A random bit is hardly ever read in a run of ten seconds, so
  most flips are in a coin that is about to be spent or looked up, or in an outcome that is then asked for again. That replica may stop or panic,
  and is restarted. No other may. The tables are found by reflection, so the product needs no way in for tests.
- Damage reaches every kind of file. The model follows a damaged file through its renamings, so drafts and partial copies need no exemption.
  Losing track of a `.part` file was the simulator's own mistake in seed 8082001429. Damage to the log's mark must pass without an alarm.
- Six *narrow* faults spare most of what a victim sends: one port, frames above one size, one kind of frame (from a list, or any that
  is seen), several faults on each link, and a slow processor. A site can be left with them for good.
- Three seeds in ten give the replicas' work a cost; see [overload in the simulator](#overload-in-the-simulator).

`kestrel-lab sim --with NAME` makes a fault frequent, and leaves it in place if it can. A fault that the system cannot yet stand for good is listed in
`notYetStoodForGood`, in `sim/faults.go`. It is kept whole, and lasts only when it is named.

**The real map.** A quarter of the seeds run the map's five replicas, open to every fault. Operators give it commands at random, several jobs
at once, and send each again when its answer is lost. They add shards and coordinators, drain shards, call jobs off, and move one replica or a whole
site. A move has both hosts alive. Each process works from its own copy of the map, which lags by up to three seconds or is withheld, and that copy
decides which host a name stands for. Half of the seeds keep the older stand-in for the map, because that changes its goal even while groups are
unwell, which the real one refuses. `--with stale-map` gives every seed the real map.

What surrounds the map on a real node uses HTTP, and has a stand-in: gathering reports, signing a version, passing it on, and the right to found a replica.
Validators are not added, moved or removed.

### What it found

A seed replays only at the commit given.

| commit, seed | what happened |
|---|---|
| 8c9689b, 22 with `flip-coin` | A follower had lost one coin to a flip, so it voted absent on a payment and left that payment's other coin free. It then voted yes on a rival, which its site confirmed. Mended in `shard/suspects.go`. |
| 3174adf, 186 | A new host with a damaged log waited for ever for peers that did not know of it. Mended in 39f7b7c. |
| 3174adf, 60 | A thin coordinator's leader stayed, and a payment waited 10.4 s. With the windows, 150 seeds with `thin` passed. |
| 2d4a171, 1455 | A leader with an old map swapped a moved replica's vote back to the old host, which then exited. Two lost sites stopped the group for good. Mended in f7ea6be. |
| 2d4a171, 1413 | The last chunk of a move always went by way of a late follower, so the move was called off 32 times. Chunks no longer take the detour that an earlier move has left. |
| the same, 2053 | A coordinator handed over to a flapping site, which led for 7 s with two shards stalled. |

Seed 17, at that commit too, drained 687 expired payments at the client's least rate of resends. We first blamed the answer "expired", and that was wrong.
A backlog of under 1,000 was allowed less than one resend in a tick, which was rounded down to none. Only a client whose least rate has been shrunk can notice. It is now allowed one.

### What it can find

Each of these planted bugs takes out the fix for one finding of the outside trials, and must fail three seeds that pass without it. The faults were
written with the findings in hand, so this shows that the simulator keeps them out, and not that it would have found them unaided.

| finding | planted bug | flags |
|---|---|---|
| 23 | `trap32-votes-need-no-witness` | none |
| 26 | `trap39-offer-without-its-commit-index` | `--with split-by-map` |
| 27 | `trap36-shard-removed-on-the-coordinators-word` | `--with stale-map` |
| 30 | `trap38-old-host-stops-voting-early` | `--with stale-map` |
| 36 | `trap41-burst-enters-the-log` | `--fault burst` |
| 38 | `trap42-resends-feed-themselves` | `--fault outage --size 2` |
| 39 | `leader-keeps-a-blocked-port` | `--fault one-port` |

Finding 26 did no harm in 220 seeds, even with a fault made for it. It is found by an invariant on the disks: no log has two changes of members beyond its commit index.
Without that fault, 3 of 901 seeds with the real map found it, which is about one usual seed in 1,200.
Finding 38 shows as old payments that wait behind resends, and only after an outage of twice the named length. The simulated link is fair and loses nothing, so it does not collapse.
New faults dilute old ones: `install-keeps-conflicting-tail` fell to 2 seeds in 1,000, until a fault was added that forks the map's log at length.

**Not covered.** Flips in a table's index, in a replica's log in memory, or in a validator. A group has bad memory at one replica only,
and at one of just three that are left only if the other two have caught up.

## One mix that needs no hints

2027-01-05, from f4573d5.

**The problem.** Six of the seven findings above were found only with a flag that said where to look, and CI gave none of those flags. The gateway
was a stand-in with rules of its own. Validators and providers never changed. An *ordinary* seed, below, is one that is run with no flags.

### The gateway's real queues

Package `validator/intake` now holds the gateway's queues, prices, shares, rate limits and unsent answers, and reads no clock. Both the real gateway and the simulator run it.

- We chose a pure part over `testing/synctest`. That would fake the clock, but not fix the order in which goroutines run, so a seed would not replay.
- Intake's limits are sized for 250,000 payments a second. Instead of making each of them a setting, the simulator counts each byte of a payment as many,
  by the factor by which its cluster has shrunk. Jobs, batches, prices and bounds then all shrink together.
- One worker takes simulated time over each part of a batch. Signatures are really checked only once for each payment, and not at each gateway.

Half of the ordinary seeds have real clients and these gateways, and three in ten give the replicas' work a cost. The others keep a provider
beside each validator, whose history no delay blurs.

### Every change of the cluster

With the real map, which 36% of the seeds now have, operators also add, move and remove validators, and a site moves with its validators. They add providers,
limit them, and give them new credentials and revoke the old. Each gateway goes by its own copy of the map, and each client learns of validators with a lag of its own.
The chaos test now also moves whole sites, and adds, limits and revokes a provider while two sites are out.

### Runs under load among the ordinary seeds

Findings 36 and 38 need a steady load near a capacity, which the random traffic of a few hundred payments cannot give. So one ordinary seed in fifty is a
run through a burst, an outage, noise or a blocked port, as in [overload](#overload-in-the-simulator), at a drawn size, with the same bounds, and with 10 s to look for a relapse.

| option | what we measured | |
|---|---|---|
| 250 payments a second instead of 1,000 | A burst cost 2.4 core-seconds instead of 2.2, and an outage of twice the named length 11.5 instead of 17.7, in 2 to 8 seeds each. | We had guessed that the cost would fall with the rate. Heartbeats do not, so the rate stays. |
| every fault, load and scarce resource | At f4573d5 and a load of 0.4, bursts failed 72 of 124 seeds with scarce processors, and 0 of 276 with scarce links. At 97d0763 only `late-return` failed at that load: 13 of the first 58 runs, three of them with scarce links. | Ordinary seeds have scarce links, a load of 0.2 or 0.4, and no late return. The rest runs with `--fault recovery`, and its failures are [bug 75](bugs/75-scarce-processors.md). |

A planted bug may now say "found by the simulator unaided". One of the first 2,000 ordinary seeds must then fail with it, and pass without it.

| finding | planted bug | first ordinary seed to find it, at 97d0763 | of seeds 1 to 2,000, half an hour later |
|---|---|---|---|
| 23 | `trap32-votes-need-no-witness` | 11 | not counted |
| 26 | `trap39-offer-without-its-commit-index` | 369 | **1** (seed 1298) |
| 27 | `trap36-shard-removed-on-the-coordinators-word` | 1 | **0**; see below |
| 30 | `trap38-old-host-stops-voting-early` | 174 | 18 |
| 36 | `trap41-burst-enters-the-log` | 49 | 8 of the 10 with a burst |
| 38 | `trap42-resends-feed-themselves` | 199 | 8 of the 10 with an outage |
| 39 | `leader-keeps-a-blocked-port` | 79 | 16 |

No flag says where to look, but the faults in the mix were written with these findings in hand. [Fresh bugs from an outsider](planted-bugs.md) are the fairer test.

Finding 26 is found by only about one ordinary seed in a thousand or two, so CI asks for it only with `--with split-by-map`. We tried striking at the very start of each swap,
and restarting the replicas that were ahead. They found it in 0 of 90 and 1 of 146 seeds with the real map, which is no better, and we kept neither.

Finding 27 slipped away when the map learnt to restate a damaged goal, which was the simulator's only way to make a coordinator's word false. A new fault makes a coordinator
report that nothing is left of a drain. It found the bug in 2 of 160 seeds with the real map, at a lower frequency than it has now. As it stands, seeds 132, 162 and 418 of the first 437 ordinary ones find it.
That fault was written after the miss and aims at this very bug, so finding 27 is not found without being told where to look.

Finding 38 slipped away too. Once clients sent their oldest payments first, the planted bug no longer delayed any payment past a bound, though it still nearly doubled
what clients sent during an outage. So an outage now also bounds that, at one and a half copies of each payment. Sound clients sent 0.94 to 1.09, in six runs at loads from 0.1 to 0.8.

### Narrow faults that last

The six narrow faults now make up three in ten of the faults that are left in place. When they were named, 40 of 3,750 seeds failed at f4573d5. Those that we traced had four causes.

| what was lost | what happened |
|---|---|
| orders, at the site of a shard's leader | The coordinator's leader handed over every second or two, before its detour could begin. Nothing blamed the shard's leader. |
| one port, and relayed frames | The same shard's leader committed its own log well, and so stayed. |
| testimonies | A leader waited over ten seconds for a witness, and was not evicted. |
| answers, at the site of a coordinator's leader | Validators kept to a leader that answered only their probes. |

[The first three](who-leads.md#when-a-leader-makes-way) and the fourth are mended.

### Bits in a leader's working state

`flip-working-state` flips one bit of any number or flag to which only a leader's own state leads. It finds those by reflection, and spares pointers, lengths, Go maps and the bytes of frames.
At 60c16fb it failed 13 of the first 470 seeds that named it. Three of those gave a wrong answer to a look-up, and one more run took 17 GB at once.
With [guarded values](two-witnesses.md#guarding-the-values-that-only-one-replica-has) 5 of 3,000 failed, three of them through a flip and none with a wrong answer. Those three are mended, and the fault is in the ordinary mix.

### Sweeps of the new mix

| code | seeds | failed | causes |
|---|---|---|---|
| 97d0763 | 10,000 from 2,000,000 | 10 | Two moves were called off just after the new host had got the vote, and the group later stopped for good. Three were in routing, and three in choosing leaders. Two were the test's mistake: a provider was over its limit. |
| 1900db2, with the mends then in review | 9,500 from 1 | 9 | In three, noise made leaders hand over. In two, a flipped bit made a leader refuse votes. Four had a lasting narrow fault. Six of the nine were then mended; three of the last four were not. |

One change to the fault model was refused by its second reader. It would have counted a flipped bit as one of a group's two lost copies, to excuse
seed 1011993 at f4573d5. That would have removed many runs that pass, so the seed is [bug 95](bugs/95-three-faulty-copies.md) instead.

### Findings 26 and 27, by general means

**Finding 27.** The fault that aimed at a drain is gone. In half of the seeds with the real map, each number in a leader's report now reads as zero three times in ten.
The numbers are found by reflection, so the fault knows neither what they mean nor which job is under way. It found the bug in 3 of 120 seeds with the real map.

**Finding 26** needs a replica that has missed two changes of members to be offered the log during an election. A new fault, `miss-and-return`, keeps one replica away while
another loses its disk. These are the seeds that found the bug, with that fault made frequent:

| how the replica returns | seeds |
|---|---|
| It was the leader, and its successor is lost. | 1 of 100 |
| It is any replica, and the leader is lost. | 3 of 150 |
| The leader and one more are lost. | 0 of 100 |
| Two or four are lost, and its own link or processor is poor. | 3 of 250, and 5 of 200 |
| Most of the group restarts, and is slow for a while. Taken. | 5 of 200 |
| The same, with a long log | 14 of 200 |

We guessed that the timing of the return was what mattered, until the same few seeds had found the bug in nearly every form of the fault. Every seed had a log of at most 20 KB in memory, so that
checkpoints would be common, and a replica that had been away could seldom catch up from the log at all. That was a gap in the whole simulator. Now 15% of the seeds have a long log, as production does,
and half of those have the new fault often. Both faults were still written by someone who knew the findings.

| finding | 23 | 26 | 27 | 30 | 36 | 38 | 39 |
|---|---|---|---|---|---|---|---|
| the first ordinary seed to find it, at 8bf9465 | 28 | 13 | 6 | 94 | 49 | 99 | 199 |

Ten of the first 568 ordinary seeds found finding 26. CI now demands all seven of ordinary seeds. Within the hour the new mix had also found two real bugs:
a report with a lost number could end a drain too soon, and offers of a long log could fill a link. [The list of bugs](bugs.md) has them.

### No part of a run points back at its owner

Three types had 70 to 100 methods, counting their parts. Every part held the whole `run`, and a `node` its `cluster`, so any code could reach any state.
Now a `simulation` has only the world, the plan and the record. Above it come the nodes, the cluster, the traffic, the injector and the operator, and each is given only those below it. No trace hash changed.

### The cost of a seed

At 44ce921 seeds 1 to 100 took 121 core-seconds on a busy machine. We guessed at the collector, signatures or the invariants, and each was wrong:
they took under 5%, 3% and 3%. The profile is flat, and over half of it is the replicas' own code.

| option | core-seconds | |
|---|---|---|
| Hash each version of the map once, and not for each report; double a file's room as it grows | 110 | Taken. The trace hash is the same. |
| Also build with profile-guided optimisation | 108 | Not worth a profile that goes stale. |
| `GOGC` at 200, 400, 800 and 2,000, for seeds 1 to 48 | 45, 46, 42 and 44 | It stays at 800. |

### What is still left out

- TCP, TLS and HTTP. So the transport, the gateway's bounds on connections, and the way in which maps are signed and fetched have stand-ins or nothing.
- The gateway's ration of dust, and its handling of forged signatures. Questions, look-ups and audits go straight to the dispatcher.
- Flipped bits in a validator, in a table's index, or in a replica's log in memory.
- Faults on the providers' own links, other than a limit on their speed.
