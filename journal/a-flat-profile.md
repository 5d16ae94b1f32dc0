# A flat profile, and the top rate

2027-01-08, from 0d6cba2b. Current. It follows [columns](columns.md) and [BBR](bbr.md), and changes no stored format.

**Problem.** With IFMA, `retail` at 170,000 a second cost 29 to 33 µs apart from checkers. The aim is 25, and **it is still missed.**
Nobody knew what stops the top rate.

*Z* is 18 cores of a busy Zen 5 virtual machine with AVX-512 IFMA. *Q* is 32 quiet Zen 3 threads without it.
Every figure is from a single run, of the length given. No answer was wrong.

## Each change

These are µs a payment over validators, coordinators and shards, from `perf record -e cpu-clock -g` on four early seconds of load on Z.
The signatures' kernels, which did not change, took 2.40 before and 2.67 after. So the machine was slower for the second column.

| change | stage | before | after |
|---|---|---|---|
| Shares, references, votes and indexes are read without a call for each field. | decoding | 1.32 | 0.92 |
| A checkpoint is written a mebibyte at a time. Each chunk took three writes. | writing checkpoints | 0.60 | 0.28 |
| Stamps are hashed side by side. | stamps at coordinators; at checkers | 0.50; 0.42 | 0.22; 0.20 |
| The heap is sampled an eighth as often. | sampling | 0.25 | 0.07 |
| A table always fetches its lists of record pages ahead. | finding records | 0.29 | 0.21 |
| A shard gathers hashes without a branch for each list. | gathering | 0.44 | 0.37 |
| A log keeps its direct descriptor, renames with one call, and leaves the cache less often. | writing logs | 2.32 | **2.38** |
| A connection's state is read without waking Go's monitor. | the monitor | 1.26 | **1.36** |
| | all, with XXH3 (see below) | 31.4 | 30.0 |

The last two changes remove calls that took 0.4 and 0.06 µs in the first profile, but **show no gain.** The kernel's costs swing by a third with the host.
Whole runs of 20 s took 33.5 µs before, while the host took 0.9 cores, and 31.6 after. Write calls fell from 13,100 a second to 11,900. On Q, 20 s took 38.3 µs, against an aim of 42.

With six shards and three coordinators, two runs of 12 s on Z took **62.6 and 48.8 µs,** against an aim of 36. The first had 20 elections and a longest wait of 4.6 s, with no fault.
The second had none, but took eight seconds to work off its start, with a longest wait of 2.0 s. Tests were filling the machine's other cores and its disk, and we have not shown that to be the cause.

At one payment a second, with two groups of each kind, the cluster took 0.59 cores apart from checkers. bccdaaf2 took 0.78 beside it on that busy machine.

A validator on one thread sent its last request for stamps only after its own check, so the two checks ran in turn. It now sends first.
That should save 2 to 3 ms. The medians of those two runs were 216 and 206 ms, but we did not time it alone.

## What lost

Builds of the shard's `BenchmarkApply` ran at the same time on one core. Figures are ns a hash.

| option | result |
|---|---|
| XXH3 for the guards' sums (9bc8e8bb) | 0.46 µs against 0.77. But a sum may span neighbouring allocations, and that library's Go code then stops a build with the race detector. We had not run one. |
| Aiming and comparing a stride in assembly ("table: try aiming and comparing a stride in assembly") | 228 against 231 |
| With that, fetching the buckets of a kick, the next stride of locks and their ring ("table, hot: try more fetching ahead") | 224 against 230. The locks' part gave nothing. |
| Profile-guided optimisation | 224 against 230. It builds every package again for each program. |
| Groups of 1,024 hashes | 216 against 216 |

**We had guessed that a table's time was instructions.** The samples lie on the first load after each burst of fetches, and they moved into the assembly unchanged. So we did not build it with AVX-512.

## The distance from the roofline

Some rows overlap, since page faults and decoding occur within other stages.

| stage, µs | limit | now | what is left |
|---|---|---|---|
| shards apply | 1.2 | 4.6 | five or six cache lines for each hash |
| transport and its TLS | 0.6 | 4.5 | AES is 0.85, waking the imitated network about 0.4, and much of the rest copies and small frames |
| signatures | 0.8 | 2.7 | |
| Go's scheduler and monitor | 1.5 | 2.6 | |
| logs and marks | 0.4 | 2.4 | two syncs for each write |
| coordinators apply | 0.35 | 2.4 | 0.5 is the growth of the outcomes' tables |
| HTTP/2 | 0.15 | 1.6 | |
| coordinators' leaders | 0 | 1.5 | |
| decoding and hashing payments | 0.25 | 1.3 | |
| collector; page faults | 0 | 0.9; 0.8 | |
| dispatcher, with answers | 0 | 0.8 | Answers by the batch would save under 0.3. |

No function takes over 1.1 µs. One coordinator in place of two would [save 3](sizing.md), and is the only large step that we know.

## The top rate

A step from idle to 340,000 a second with `--ahead` settled only 96,000 a second on Z, with 19 elections, **while two fifths of the cores were idle.**
A rising load reached the same rate on twelve cores, with a p99 of 534 ms.

`ss` showed round trips of 150 to 240 ms, even within a site. Cold connections send short trains, and a lane of the delay line then took 60 ms for one round.
Links opened all their stripes, which were cold too, and validators turned to far checkers. The line now has a lane for every two cores, and not every eight.

| three groups of each kind, from idle | before | after |
|---|---|---|
| Q, 350,000 for 8 s | 279,000 a second; 159,432 given up after 4 s | all answered, p99 1,171 ms; at most 400 from the fifth second |
| Z, 340,000 for 5 s: settled in the fifth second | 86,000 | 315,000, but with four elections, and payments given up after 3 s |

The runs on Q also differ by the changes to checkpoints, sampling and plain calls. There a rising load gave out at about 380,000.
On Z, two shards and three coordinators answered all of a step to 340,000 for 8 s, with one election and a p99 of 1,651 ms. They settled up to 415,000 a second while they caught up.
**What remains is the first second,** in which hundreds of cold connections open and at most a quarter of the load settles. 600,000 with IFMA has not been tried.

## Plain calls

A small write on a connection of HTTP/2 first lets other calls run, so that their frames share the next. A call's stack is grown in one step, and `Info` shares its handler.
Three builds of `BenchmarkWhatHasAPrice` ran at the same time. These are a validator's µs.

| | before | shared writes and handler | and the stack |
|---|---|---|---|
| `Submit`; in JSON | 112; 148 | 102; 126 | 79; 86 |
| `Outcomes` of one; in JSON | 106; 118 | 90; 104 | 82; 86 |
| `Coins` of one; in JSON | 113; 114 | 98; 106 | 92; 92 |
| `Info` | 155 | 116 | 101 |
| a streamed purchase, which should hardly change | 9.2 | 7.9 | 7.2 |

The last row says that much of that may be noise. In large calls an outcome takes 1.6 µs and a coin 2.8, or 4.6 and 5.6 in JSON.

## A large set

One shard and one coordinator ran 85,000 a second for 30 s on Q. Ten minutes have not been run.

| coins | µs apart from checkers | of that, the shard | p99, ms | resident bytes a coin |
|---|---|---|---|---|
| 3 million | 33.9 | 10.8 | 362 | |
| 100 million | 39.8 | 14.0 | 515 | 39.1 |

That is 5.9 µs more, against an aim of 5. Nearly half is at roles that hold no coins, and share the machine's memory.
