# Server CPU for each payment

2027-01-04, from 00c0bd9 to 08fcc93. Current.

The aim was 40 µs on `retail` and 60 µs on `pairs`, at 170,000 payments a second on one machine. **Both are missed:**
`retail` went from 104 to 67 and then to about 56, and `pairs` from 116 to 88 and then to 76.
[The last step](#from-67-to-56) and [what limits it](#what-limits-it) come further down, and then
[a second profile](#a-second-profile-after-the-path-was-shortened), taken after later work had raised the cost again.
[The last part](#quick-while-cores-are-idle-and-cheap-when-they-are-short) has today's design and figures.

Unless a line says otherwise, a figure is from an otherwise idle 32-core AMD EPYC virtual machine, in runs of 10 to
15 s of

```
kestrel-lab bench --local --rate 170000 --duration 12s --coordinators C --shards S --json
```

Repeats differ by about 2 µs, and a run is single unless several figures are given. The first run on a fresh machine is
always dearer and is marked *cold*. Shares of a profile are from `perf record -e cpu-clock -g`.

## The way down

| | C, S | µs a payment | validator, coordinator, shard | p99, ms |
|---|---|---|---|---|
| baseline (f79bb784) | 2, 4 | 112.4, 103.6, 104.3 | | 267, 222, 235 |
| package `hot` in place of Go's maps (96132fe6) | 2, 4 | 99.6, 101.9, 96.5 | 33, 19, 47 | 214, 216, 206 |
| timer slack, short prefetches, steady indexes, no page cache (b0af9db to 3dc58ba) | 2, 4 | 84.4 cold, 79.9 | 33, 15, 32 | 216, 198 |
| half the shards; fewer checkpoints and collections, more threads (7cf71e2 to c478f47) | 2, 2 | 77.5 cold, 69.7, 67.1, 65.8 | 31, 14, 22 | 395, 230, 208, 219 |

The changes within a row were timed together, so what follows gives each one's share of a profile, not its own gain.

**Most of a replica's cost was for each wake-up, not for each payment.** Halving both kinds of group took 99.5 µs to 73
with no change to the code. That set the direction: fewer processes, woken less often, and cheaper to wake.

- *The runtime's monitor* took 13% of a shard and 11% of a coordinator (a profiler exaggerates this). It sleeps 20 µs at
  a time while any goroutine runs, and on a virtual machine each sleep is dear. A millisecond of timer slack leaves it
  at about 2%. Slack is inherited and Go cannot reach that thread, so `kestrel node` sets it and executes itself again.
  The price is that any timer may be a millisecond late.
- *The page cache.* Copying into fresh pages took 7% of a shard and 15% of a coordinator on a cold machine, and about
  1% once synced pages were dropped and so reused. On a warm machine it gains nothing (69.0 and 69.2). The price is that
  a follower's catch-up and an old question read the disk.
- *Prefetching a whole batch* fetched more than the processor could keep in reach. `BenchmarkApply` in package `shard`
  gave 624 ns a hash for whole batches and 422 for 48 hashes at a time, on a busy machine. A stall in passing the
  arguments of `table.compare`, a sparser `hot.Map` and a real prefetch instruction for it then took 525, 536 and 549 ns
  to 431, 444 and 453, side by side on a busier one.
- *Indexes were built over and over*, 2.5 of a shard's 22 µs. A part shrank its index one page below the size at which
  it had grown. It now keeps a step to spare each way, grows by 12% and not 6%, and after a restart the parts get
  unequal room, so that they do not all grow in the same second.
- *Checkpoints* repeat every batch in flight. With two shards, one every 16, 32 and 64 MiB wrote 2,240, 2,080 and 1,830
  bytes a payment, and left a shard of 2.5 million starting coins with 79, 90 and 100 resident bytes a coin. We took 32.

## Longer runs, and a stall that is not explained

With `--coins 50000000 --duration 60s`, which includes checkpoints but is short of the five minutes asked for:

| | C, S | µs a payment | p99, ms | over 2 s |
|---|---|---|---|---|
| 8907cda, second run on its machine | 2, 2 | 67.6 | 227 | 0 |
| 8907cda, cold | 2, 4 | 81.8 | 2,778 | **286,572** |
| with the stretched beat (below), cold | 2, 2 | 75.2 | unanswered | **1,343,425** |

In the second, confirmations all but stopped in the 18th second, both coordinators reported stalled shards, no leader
changed, and all was normal by the 27th. Of the third we kept only the totals. Both were the first run on a fresh virtual
machine, so we suspect its host, giving it memory or disk for the first time. We have not shown that, nor ruled out the
changes above, nor that two shards recover worse than four.

[Five-minute runs](runs/first-version-runs.md#five-minutes-with-50-million-coins) later showed that guess to be at best half
right: the stalls are waits for the disk, and recur on a machine that is not fresh. [The cause](disk-stalls.md) was found
later still.

A replica with 50 million coins (`--coins 100000000`, two shards, 15 s) held 40.1 resident bytes a coin. One with 25
million held 43.0.

## How many groups

| C, S | µs a payment | p99, ms | longest wait with `--lose-sites 2`, ms |
|---|---|---|---|
| 2, 4 | 79.9 | 198 | 1,395, 1,600 |
| 2, 2 | 68.2 | 216 | 1,642; 1,569 with the stretched beat |
| 1, 3 | 65.1 | 242 | |
| 1, 2 | 61.4; 64.3 cold | 246; 293 | **2,650, 2,740** |

The first row's CPU is with checkpoints every 16 MiB and the others' with 32 or 64. One coordinator is cheapest, but
a failover's backlog is more than it will take in hand, and the payments that it turns away come back too late: 349 and
180 waited over 2 s. So `--local` starts two of each. With two threads for each replica and checkpoints every 16 MiB,
one coordinator had a p99 of 339 to 373 ms, and with one thread 445; we did not find out which of the two mattered.

## Tried and left out

| option | result |
|---|---|
| a beat that stretches to double with the work in hand (coordinator 10 to 20 ms, shard 5 to 10) | 63.8, 61.6, 61.8 against 69.7, 67.1, 65.8, alternating; p99 219, 229, 226; see below |
| profile-guided optimisation, on top of that | 66.5, 61.6, 62.5 |
| `GOGC=400` everywhere | 101.6 against 99.5, and 186 resident bytes a coin against 109 |
| gathering signatures for 25 ms, not 10 | validators 31.1 µs against 31.3, and 24 ms more at the median |
| one thread for each replica | 65.3 against 66.4, and 50 ms more at the median |
| a prefetch that interleaves the five links of different look-ups | slower: 542 to 645 ns a hash against 488 to 606, side by side on a busy machine |
| an Ed25519 library that uses AVX-512 | the one that we knew of was not available from the module proxy, so it is untested |

The stretched beat is a real gain of 5 µs, and does not reach the aim either. It adds 10 ms to the median, and the longest
rival of `conflict` took 1,018 and 1,606 ms against 1,213 and 959. `TestTrap6RejectionIsLoggedBeforeItIsTold` failed with
it, for want of an answer, and we did not find out why. So it was left out until [later](#longer-beats-when-busy).

These were judged from the profile and never built. AES in place of HMAC for a coin's name could save at most the 1.3 µs
that naming takes. Followers that took votes from the log could save 2 to 3 µs, but a leader does not know its votes
when it proposes, and a follower would stop checking its own set. Keeping a look-up's addresses from the vote to the
swap could save about 1 µs.

## Wrong guesses

- That allocation and the collector were a main cost. They are about a tenth at most, and a larger heap alone gained nothing.
- That longer gathering would make signatures clearly cheaper. Over half of their cost is decompressing two points,
  which no batch shares.
- That overlapping a prefetch's waits with its arithmetic must be faster.
- That the cheapest layout was the best. We had recommended it before we tried it with two sites lost.

## From 67 to 56

Three changes, timed together against 4f811d8. The two builds took turns on one machine, with no run to warm it.

| | µs a payment | validator, coordinator, shard (the median run) | p50, ms | p99, ms |
|---|---|---|---|---|
| `retail`, 4f811d8 | 74.8 cold, 67.0, 66.3 | 31.0, 13.9, 22.1 | 154, 146, 145 | 232, 214, 229 |
| `retail`, a3e2ab6 | 58.1, 56.6, 54.0 | 29.6, 11.5, 15.5 | 166, 166, 162 | 224, 232, 224 |
| `pairs`, 4f811d8 | 88.0, 87.5, 84.4 | 51.3, 14.1, 22.1 | 158, 158, 156 | 221, 235, 234 |
| `pairs`, a3e2ab6 | 78.1, 76.2, 73.5 | 49.3, 11.5, 15.4 | 182, 182, 179 | 246, 243, 248 |

**The price is 20 to 25 ms at the median**, at this rate, and about 12 ms at the p99 of `pairs`.

### A shard swaps when it votes (3cb4727)

A shard searched its set for each hash twice, to vote and then to swap. A round trip lies between the two, so both
searches waited for memory. But nobody may learn whether a held hash is in the set: votes on it are *busy*, and look-ups
wait. So the shard now swaps as it votes yes. A Resolve only frees the hashes, or swaps them back if the attempt failed.

`BenchmarkApply` went from 846, 691 and 666 ns a hash to 562, 505 and 525, in turns on a busy machine. Followers still
check every vote against their own sets, which they would not if they took votes from the log.

There are three costs. A failed attempt changes the set twice, where before it changed nothing. An audit's view must
remember those changes too; a story and a planted bug cover that. And a checkpoint now holds the swaps in flight, so the
shard's format is 2, and this version does not read the last one's data. Four planted bugs were written again to fit,
and the same stories catch them.

### Longer beats when busy

A coordinator's beat is now 2 µs for each payment at work, from 10 ms up to 25 (8d30332). Between distant sites it starts
to lengthen at about 35,000 payments a second. A validator that has 64 KiB waiting gathers for 20 ms, not 10 (a3e2ab6).
Quieter nodes wait as long as they did. A large cluster's beats were nearly this long already, so it will gain little
from this; we did not measure one.

`TestTrap6` had failed for a dull reason. A story's tick is exactly one beat of 10 ms. The first design lengthened the
beat from the very first payment, by 1.2 µs, so the Decide was proposed one tick later than the story commits it. No answer
was wrong or lost. The new rule leaves a quiet leader's beat alone, and the story is unchanged.

These runs chose the numbers. They were on 24 cores of a busy machine with the data in memory, so they are rough.

| coordinator's beat, shard's, validator's gathering, client's (ms) | µs a payment | p50, ms |
|---|---|---|
| 10, 5, 10, 5 | 73.5 | 143 |
| 25, 5, 10, 5 | 66.8, 60.1 | 158, 157 |
| 25, 15, 10, 5, and replies every 10 ms | 63.5 | 168 |
| 25, 5, 10, 10 | 59.7 | 165 |
| **25, 5, 20, 5** | 59.2 | 169 |
| 25, 5, 20, 10 | 55.8, 51.4 | 174, 170 |

### Rivals and lost sites

The same two builds in turns, at 170,000 a second for 12 s. This machine's host was short of CPU, more so in the old
build's runs, so they show that nothing broke and not how much was gained. Every answer was right.

| | 4f811d8 | a3e2ab6 |
|---|---|---|
| `conflict`: others' p99, ms | 12,032 cold, 499, 422 | 306, 322, 302 |
| `conflict`: longest rival, ms | 11,770 cold, 1,946, 1,485 | 1,137, 1,291, 1,338 |
| `conflict`: µs a payment | 130, 98, 96 | 84, 83, 80 |
| `payday --lose-sites 2`: longest wait, ms | 1,521, **2,280**, 1,914 | 1,588, **2,247**, 1,406 |

Both builds missed the 2 s once, by 7 payments and by 3. On 24 cores of a busier machine, `conflict` at this rate
overloaded both (p99 9,933 and 5,325 ms). At 90,000 a second there, its p99 was 448 and 379 before, and 454 and 451 after.
One failover there, with the new build, took 1,874 ms.

### Tried on top of that, and left out

In turns on an idle machine, `retail`:

| option | µs a payment | p50, ms | p99, ms |
|---|---|---|---|
| none (a3e2ab6) | 61.3 cold, 54.0, 55.3 | 168, 162, 163 | 256, 221, 229 |
| profile-guided optimisation, from a profile of all 25 nodes | 55.4, 53.5, 54.8 | 165, 162, 164 | 219, 219, 235 |
| huge pages for `hot.Map` (the table already has them) | 56.3, 52.8, 55.8 | 164, 162, 165 | 224, 221, 240 |
| a shard's beat of 15 ms, and a client's of 10 | 55.2, 51.2, 52.5 | 178, 175, 176 | 240, 237, 243 |

The first two are within the noise. The third saves 2 to 3 µs for 13 ms more, and the wait matters more than the CPU.

We also went through the signatures again, and found nothing wasted. The profile shows the library's AVX2 code and
Pippenger's method, no tables for keys, and each point decompressed once. We know of no newer release of it. A cache of
decompressed keys could save 4.3 µs on a hit, but among 40 million wallets only a benchmark would hit often, so it was not built.

## What limits it

One profile, in µs a payment (52.6 in all), of the last row of the rough runs above:

| | µs |
|---|---|
| signatures: 9.7 to decompress and hash, 9.1 for the batch's equation | 18.9 |
| a validator's decoding and hashing | 3.2 |
| the rest of a validator: HTTP/2, TLS, routing, the runtime | 6.1 |
| applying the log at five shard replicas | 8.1 |
| applying the log at five coordinator replicas | 4.2 |
| the rest of the replicas: TLS, Raft, disks, leading, the runtime | 12.1 |

The signatures took 25.4 µs in another profile, with half the batch and a busier machine; we suspect cores shared between
threads, but have not shown it. The first two rows and the applying of logs come to 34.4 before a byte is sent or synced,
which leaves 5.6 for what takes 18. `pairs` has two signatures, and its validators alone take 49 of its 60. Nothing else
that we can name would save more than about 1 µs. The aims need cheaper curve arithmetic, which we will not write ourselves.

## A second profile, after the path was shortened

Followers' answers, [the batch interval](batch-interval.md#one-batch-interval-in-place-of-six-timers) and the map took 48 ms off the median, and added about 6 µs at
the peak. The aims were now 50 µs on `retail` at 170,000 a second, and 120 on `pairs` at 20,000. **Both are missed, and this
work changed no node's code.** We found no waste that was both large enough to measure and plainly safe to remove.

These are four seconds of every node at afa6469, from `perf record -e cpu-clock -g`, in µs a payment.

| | `retail`, 170,000 | `pairs`, 20,000 |
|---|---|---|
| signatures: decompressing and hashing | 11.4 | 17.6 |
| signatures: the batch's equation | 8.8 | 18.8 |
| a validator's decoding and hashing | 2.7 | 3.0 |
| applying the log, at shards | 7.6 | 4.9 |
| applying the log, at coordinators | 5.2 | 2.8 |
| replicas' writing and syncing of logs | 2.5 | 3.4 |
| replicas' sending and receiving | 3.1 | 5.7 |
| the scheduler's looking for work and sleeping, in all three roles | 3.8 | 13.1 |
| all else | 8.1 | 15.1 |
| all that was sampled | 53.2 | 84.4 |
| the kernel's count for the whole run, with the map | 61.6 | 132.7 |

The samples miss a seventh of the cost at the peak, and over a third at 20,000. We suspect the cost of waking a virtual
processor, but have not shown it. The collector takes 0.2 µs in validators and 0.9 in coordinators. Another 1.3 µs of a
coordinator's is the kernel clearing fresh pages, as the store of outcomes grows.

### Options

In turns, in runs of 5 to 7 s. This machine's host was short of CPU, so every figure is high. By default a replica on 32 cores
has four threads (`GOMAXPROCS`), and a validator has six.

| | `retail`, µs | its p99, ms | `pairs`, µs |
|---|---|---|---|
| no change | 68.5, 68.9, 66.6 | 230, 200, 194 | 156, 156, 158 |
| a frame is handled by the goroutine that reads it, if the loop is idle | 66.7, 67.9, 64.9 | 200, 202, 192 | 152, 154, 152 |
| two threads for a replica, and four for a validator | 66.1, 66.8, 64.2 | 230, 203, 188 | |
| one thread for a replica | 64.4, 64.8, 61.5 | 267, 251, 190 | 142, 143, 143 |

In single runs on a quieter machine, `GOGC=400` took 64.9 µs against 60.0 on `retail`. Four threads for a validator took 56.9,
but the replicas were cheaper in that run too. Two threads for a validator took 124.6 against 122.2 on `pairs`.

**Handling a frame where it is read** saves 1 to 2 µs at the peak, and 2 to 7 at 20,000. We had expected much more. Most frames
cause a send or a write, which presumably wakes another thread anyway. It needs a lock around the process, and `Env.Fail` would then
end a connection's goroutine with that lock held. The sketch that we timed did not deal with that, so it was never committed.

**Fewer threads** is the only large gain, so `bench --local` now has `--replica-threads`. These are in turns on a quiet
machine, with `retail` for 20 s and `pairs` for 10. Every answer was right, and none took 2 s.

| `retail`, 170,000 a second | µs a payment | p50, ms | p99, ms |
|---|---|---|---|
| d15d0f1 | 53.4, 55.1, 49.9 | 164, 165, 161 | 214, 214, 210 |
| 66bb578 | 60.8, 61.7, 55.9 | 116, 117, 114 | 175, 178, 172 |
| with `--replica-threads 2` | 59.4, 59.5, 54.7 | 116, 117, 114 | 181, 178, 166 |
| with `--replica-threads 1` | 56.3, 55.2, 51.8 | 120, 120, 118 | 178, 178, 176 |

| `pairs`, 20,000 a second | µs a payment | p50, ms | p99, ms |
|---|---|---|---|
| d15d0f1 | 167, 174, 155 | 118, 118, 118 | 155, 158, 160 |
| 66bb578 | 133, 133, 121 | 106, 106, 105 | 146, 142, 144 |
| with `--replica-threads 1` | 124, 101, 109 | 109, 105, 106 | 146, 145, 142 |

The default is unchanged, for three reasons. With one thread, a checkpoint or an audit takes turns with the loop, and we did not try
that with many coins. The fault tests start their nodes in the same way, and their conditions should not move for a figure's
sake; one run with two sites lost had a longest wait of 1,609 ms, which is too little to go on. And d15d0f1 would probably gain
from one thread too, so the last rows do not show that today's code is as cheap as it was.

### Where it stands

On another machine, in turns, with every default. The host kept 5ab3a84's second round waiting for 26 s, and the other rounds
for under 3 s. A first run of `retail`, to warm the machine, is left out: its p99 was 240 ms at d15d0f1 and 272 at 5ab3a84.

| | µs a payment | p50, ms | p99, ms |
|---|---|---|---|
| `retail`, 170,000 a second: d15d0f1 | 54.2, 55.0, 55.9 | 164, 167, 167 | 213, 218, 218 |
| 5ab3a84 | 59.1, 62.7, 61.4 | 118, 120, 118 | 174, 180, 186 |
| `pairs`, 20,000 a second: d15d0f1 | 168, 175, 178 | 118, 119, 119 | 166, 158, 157 |
| 5ab3a84 | 128, 141, 132 | 106, 107, 106 | 147, 146, 146 |

## A pause at all five replicas, and the cost of the guards

A coordinator appended each outcome to one slice until its next checkpoint, and all five replicas copied that slice at the same entry. In
`BenchmarkPutsBetweenSaves`, on a busy machine, the slowest batch took 179, 190 and 155 ms. With the list in chunks (a2c1a41) it took 9, 8 and 7 ms.
We have not measured what that does to a whole cluster's p99.

The [guards](two-witnesses.md#guarding-the-values-that-only-one-replica-has) of the same commit go the other way. Checksums took 5.8% of a profile of `BenchmarkLeaders`, which checks no signatures.
A fifth of that went on checking each Prepare's hashes when it was first sent and when its votes came, and those checks are gone.

## Quick while cores are idle, and cheap when they are short

2027-01-05, at 2181a59. Current. [One interval for all loads](one-interval.md) was tried later, and lost.

**Problem.** Shorter waits and less CPU pull against each other, and the aims for both were missed. So the waits are now judged with cores to
spare, and the CPU with the servers on 16 cores, as a ratio to d15d0f1 on the same cores. That ratio was 1.18 in one pair of runs at 44ce921.

### What changed

- **One rule chooses the batch interval.** It is 10 ms in a very busy cluster, 20 ms in a busy one, and otherwise 40 ms. It is also 40 ms
  while a validator's workers are busy for a third of their time. Each Submit names its interval, and a coordinator keeps to the longest.
- **All validators aim at the same beats,** which are the multiples of the interval on the coordinator's clock. Before, each was only ever told to be later,
  so the interval crept. A shard waits a little for the coordinators that are due, and logs one entry for all.
- **A replica runs on one thread,** unless it uses 0.7 of a core, has a long job, or writes its log as often as the 10 ms beat makes it.
- **On a quick beat, large frames between sites have a parity.** A frame is cut across up to ten connections, and one more carries the exclusive or of the pieces.
  So a connection that has lost a packet holds up nothing.
- Answers leave when their frame has been handled, and not after a sleep of 1 ms. When cores are short, a validator's batch may be twice as large, unless it has a backlog.

The last three follow from the interval, so there is only one judgement of whether cores are short.

### Where it stands

The two commits ran in turn on a quiet machine, on the relay.

| `retail` at 170,000 a second for 60 s | our aim | first version, `d15d0f1` | `2181a59` |
|---|---|---|---|
| cores to spare: p50, ms | 110 | 163, 165, 162 | 102, 102, 101 |
| p99, ms | 150 | 213, 216, 211 | **235, 190, 188** |
| p99 without the first four seconds, ms | | 211, 216, 211 | 140, 138, 138 |
| server CPU, µs | | 53.3, 55.0, 51.7 | 78.8, 78.7, 77.7 |
| bytes between sites for each payment | 900 | about 1,345, in an earlier series | 836, 835, 836 |
| of those, from the busiest site | 700 | about 1,220, likewise | 677, 676, 677 |
| servers on 16 cores, for 40 s on another machine: server CPU, µs | | 58.8, 57.1, 50.7 | 59.2, 54.1, 49.4 |
| as a ratio to the run just before | 0.98 | | **1.01**, 0.95, 0.97 |
| p50, ms | | 168, 165, 158 | 150, 144, 138 |
| p99, ms | | 230, 226, 210 | 445, 283, 245 |
| p99 without the first four seconds, ms | | 232, 224, 210 | 251, 211, 211 |
| `pairs` at 20,000 a second for 15 s: server CPU, µs | 120 | 162, 161, 163 | **130**, 117, 115 |

```
kestrel-lab bench --local --relay --rate 170000 --coins 3000000 --duration 4s --then retail:170000:56s --json
```

For 16 cores, start that under `taskset -c 0-15`. When it prints "auditing before the load", move the benchmark's own process with `taskset -a -p -c 16-31 PID`.

**The p99 of a whole run is missed, and the cause is the step from idle to the peak.** The first two seconds had a p99 of 360 to 470 ms, and they are 3% of the payments.
The windows open only gradually, and a validator starts on the longest interval, and so without parity. We did not separate those.

**The ratio of 0.98 is not shown.** The host took up to two cores from the early runs with 16 cores, so each run was cheaper than the one before it, which favours the newer commit.
Against the mean of the runs on either side, the first two ratios are 1.02 and 1.00. So the two commits cost about the same, and the further aim of 0.88 is missed.
Signatures and applying the logs are three fifths of the cost, and both commits have them. What the longer beat and the single thread save goes to the guards, the map, and a larger gateway.

Single runs of 14 s at 2181a59, on the second machine's 32 cores, show what parity buys. The waits leave out the first four seconds.

| | p50 / p99, ms | µs a payment | bytes: all, busiest site |
|---|---|---|---|
| real packets | 114 / 176 | 84.0 | 816, 663 |
| real packets, without parity | 139 / 237 | 71.1 | 729, 607 |
| the relay, without parity; with it, on the first machine, the p99 was 138 to 140 | 103 / 156 | 72.6 | 727, 607 |
| the relay, with `--leaders spread --coordinators 5 --shards 3` | 160 / **214** | 100.7 | 802, 239 |

### Options

These are single runs of `retail` at 170,000 a second, for 7 to 11 s after 4 s of warming up, in trial builds that were not kept. Machines differed by a fifth,
so compare only within a group. They use the relay unless they say otherwise. A run marked † also traced one payment in eight, which costs about 1 µs.

| first machine, 32 cores | p50 / p99, ms | µs a payment | bytes: all, busiest site |
|---|---|---|---|
| d15d0f1 | 166 / 219 | 55.9 | |
| 44ce921, with a beat of 20 ms | 120 / 175 | 65.1 | 722, 603 |
| one thread for a replica | 123 / 179 | 61.7 | |
| and common beats, shared entries and prompt answers | 126 / 196 | 60.3 | |
| and Submits and the coordinators' logs sent twice † | 123 / 174 | 61.2 | **909**, 674 |
| and validators at 10 ms, coordinators at 20 † | 118 / 173 | 63.2 | **916**, 680 |
| the same with real packets † | 151 / 229 | 70.1 | **920**, 685 |
| both at 10 ms, on the relay † | 114 / 172 | 67.2 | **916**, 680 |

| second machine, 32 cores | | | |
|---|---|---|---|
| 20 ms, parity, prompt answers | 122 / 164 | 66.5 | 812, 655 |
| 10 ms, no parity, prompt answers | 106 / 166 | 69.4 | 726, 606 |
| 10 ms, parity † | 110 / 163 | 76.4 | 830, 672 |
| and all threads, prompt answers, and a client that sends every 2 ms and not 5 † | 101 / 149 | 83.1 | 831, 673 |
| 10 ms, parity, prompt answers, real packets † | 113 / 173 | 82.3 | 827, 668 |

| second machine, servers on 16 cores | | | |
|---|---|---|---|
| d15d0f1, before and after the next two | 163 / 213; 164 / 211 | 56.8; 58.9 | |
| 40 ms, parity | 147 / 214 | 59.2 | 795, 638 |
| and batches of twice the size | 147 / 211 | 57.3 | 787, 630 |

- **Sending twice** went over the 900 bytes, and left out the shards' logs, where most of the slowest payments waited. Parity covers those too, for an eighth more bytes.
- **A client that sends every 2 ms** saves 1.8 ms. We left it, because the client's judgement of its link counts in ticks of 5 ms.
- **Two threads for a validator** took `pairs` at 20,000 from 129.0 to 128.1 µs, which is within the noise.
- **Huge pages for the Go heap** seemed only to move the wait for memory from the prefetch to the search. That was on an overloaded machine, so it shows little.
- Packing a table now fetches the moved records' entries together. Those misses were 0.46 µs of a profile. We did not time the change alone.

In a profile on 16 cores, the guards' checksums took 0.9 µs, of which 0.6 was at the coordinators' leaders. Signatures took 22.4 of 62.6 µs, and applying the logs 13.9.
The second witnesses cost little CPU, but they cost time at the leading site, which must wait for a testimony. The mean time from the local shard's
vote to the validator was 7 to 8 ms, against 2 in the outside trials of b6a3db1. We infer that cause, and did not trace it by site.

### Faults

In the simulator, 72 seeds of `--fault each` gave no violation before or after, and longest waits of 1.74 and 1.61 s. Of 24 equal seeds of `--fault recovery`, two failed with this work and none without:
271364214620922 (`one-port`; a shard's leader does not return home) and 271364214620931 (`noisy`; a backlog of 16 s). Both run at 0.8 of the processors, and both had failed
at an earlier commit without it. Against that commit, it was four failures to two. On seeds 5000 to 5019 of each of those two faults, one failed with this work (`one-port`, 5003) and three without. So we see no difference, but the failures are real and remain open.

The tests of `timed` that run clusters passed. So did eight of the nine scripts of `stalls`. **`empty-file` failed once,** with waits over 2 s, at a low priority on a machine
whose load was over 400. Run side by side at a load of 130 to 180, it passed with and without this work. Starvation is inferred, and not shown.

### Wrong guesses, and weak points

- That the machine's own load would show when cores are short. The servers keep 16 cores about 60% busy, and the whole benchmark keeps 32 about 50% busy. Their threads wait
  no longer for a core. A validator's workers do differ: 0.24 of their time on 32 cores, and 0.43 on 16. **The threshold of a third was chosen to lie between those two.**
- So a cluster with cores short waits about 40 ms longer at the median, well before it is overloaded. One such validator with a fair part of the load slows its coordinators' beat for all.
- Only a validator's cores are judged. Replicas on small machines beside validators on large ones get the quick beat, which costs them about a third more.
- The simulator's loads are too light for the intervals of 10 and 20 ms, and it has no TCP. So those, parity and the threads meet faults only on real processes.
- Three benchmarks were lost, in whole or in part, to a host that took 4 to 14 of the 32 cores away. Their figures are left out.
