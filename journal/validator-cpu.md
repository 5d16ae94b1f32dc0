# A validator's CPU for each payment

2027-01-08. Current. It replaces the choice against one equation, and the prices, in [the journal on signatures](signatures.md). Its pause after a forgery is [replaced](avx2.md#forgeries).

## The problem

At 170,000 payments a second, validators took 12.6 of the servers' 37.6 µs a payment. Their share of the target of 25 µs is about 7.
Checkers repeat each payment's check, so a gain in `verify` counts twice.

Figures are from a shared AMD Zen 5 with AVX-512 IFMA unless they say otherwise. Its times swung by a quarter from one minute to the next.
Profiles are from `perf record -e cpu-clock` on three seconds of `kestrel-lab bench --local --workload retail`, with all processes on twelve cores.

## Each change by itself

| change | measure | before | after |
|---|---|---|---|
| one equation in lanes | `BenchmarkEquation`, 1,024 signatures, µs each | 3.1 to 3.5 | 1.6 to 1.8 |
| | signatures in a profile at 80,000 a second, µs | 4.4 | 2.5 |
| hashing in lanes, AES for many blocks, and a cheaper decoder and rules | `BenchmarkAllButSignatures`, µs | 2.3 | 0.75 to 0.87 |
| | the same work in that profile, µs | 2.7 | 1.3 |
| of that, one coin's HMAC | `BenchmarkHMACOfACoin`, ns | 223 | 63 |
| of that, AES | `BenchmarkTally`, ns for an audit to unmask a hash | 35, on another day | 7.8 |
| sorting one window at a time | the equation, least and median of seven runs in turn, µs | 1.53, 1.57 | 1.46, 1.55 |
| decoding sixteen signatures at a time | the same | 1.46, 1.55 | 1.40, 1.47 |
| one thread while that is enough | validators at 100,000 a second, one run of a sketch, µs | 10.2 | 7.8 |
| no low priority, with the threads left alone (not kept) | the same | 10.2 | 9.9 |

## Whole clusters

These ran in turn on twelve cores, for 5 s at 120,000 a second, in this order. The host took up to 6 core-seconds from those in which we looked.
The later commit also has others' changes to replicas and to the timing of batches. Neither has checkers.

| | validators, µs | all servers, µs | p99, ms |
|---|---|---|---|
| 4625184b | 14.9 | 48.7 | 672 |
| 14f52046 | 9.3 | 35.7 | 429 |
| 4625184b | 14.3 | 45.1 | 461 |
| 14f52046 | **19.7** | **76.2** | **6,656** |
| 14f52046 | 9.9 | 37.9 | 474 |
| 14f52046 | 8.8 | 33.6 | 416 |
| 4625184b | 12.4 | 38.1 | 448 |
| 14f52046 | 9.2 | 35.9 | 426 |

The fourth run was overloaded. The map, which does no work for payments, took over twice its usual time too, so we suspect the host. We had not recorded what it took, and have not shown that.

Later runs, of 40599569, also have the coordinators' one queue. The host took 2 to 8 core-seconds from each, and 1.2 cores on average from the last.

| rate, on twelve cores | validators, µs | all servers, µs | p99, ms |
|---|---|---|---|
| 120,000, twice | 9.6, 9.1 | 37.6, 35.4 | 398, 410 |
| 60,000, with the vector unit off | 26.1 | 57.8 | 315 |
| 170,000, which is about all that those cores carry | 9.2 | 37.0 | **2,163** |
| the same under the profiler: ten elections, and a quarter of the rate confirmed | 18.8 | 59.7 | **10,342** |

**So 7 µs is not shown.** The best whole run gave 8.2, and none was on a quiet machine.

Single runs at 80,000 a second gave validators 12.0 µs on `retail`, 9.7 on `payday`, 14.1 on `conflict` and 13.5 on `pairs`. As a part of the shards' time, that is 0.67, 0.72, 0.84 and 0.88.
`conflict` checks 9% more payments than settle, and `pairs` has a second signature. The noise allows no closer comparison.

## The distance from the roofline

This profile is at 170,000 a second. The twelve cores were nearly full, which made each kernel a third to a half slower than in its benchmark.

| stage, µs a payment | roofline | benchmark | profile | what is left |
|---|---|---|---|---|
| signatures, before the last two small gains | 0.8 | 1.55 | 2.6 | Half of the kernels' instructions are not multiplications. |
| decoding, rules and hashing | 0.25 | 0.75 | 1.3 | SHA-256's rounds are a third of it. The rest is copying, padding and checksums. |
| HTTP/2 and TLS | 0.15 | | 1.5 | A system call for each TLS record, and three goroutines that hand each frame on. |
| dispatcher and gateway | 0 | | 1.3 | A map, two locks and a reading of the clock for each answer. |
| scheduler, transport, collector and interrupts | | | 1.4 | |
| all | 1.2 | | 8.1 | |

The first roofline counts 4,950 multiplying instructions for each signature, two a cycle at 3 GHz. The second counts a purchase's 19 blocks of SHA-256 at the kernel's 13 ns.

## One equation after all

We had left it out, because it saved "at most 1.7 µs" and brought back spoiled batches. That is now a quarter of a validator's share, and checkers double it.

| signatures in an equation | 64 | 128 | 256 | 512 | 1,024 | 2,048 | separate verdicts |
|---|---|---|---|---|---|---|---|
| µs each, one run of the first version | 4.3 | 2.7 | 2.4 | 1.9 | 1.8 | 1.6 | 3.1 |

**It needs no new kernel,** so both proofs stand as they were. Pippenger's method usually adds each point to a bucket in memory, which takes a kernel that writes eight scattered buckets.
Here each lane takes a window, and adds its points to one running sum in order of their digits. Every lane has the same number of points, so no lane is ever idle.
The price is a sort, and 4,096 copies of one lane's sum, which is a fixed 0.17 ms for each equation with the doublings.

A spoiled equation is wasted, and the signatures then get separate verdicts. We did not build the first two options here.

| option | a forger's worst, by arithmetic |
|---|---|
| always try the equation | 1.5 + 3.2 µs for everyone, with one forgery a batch |
| keep forgers in batches of their own, as the library's path does | Others keep the gain, but each forger adds batches, and a checker cannot tell providers apart. |
| **no equation until 16,384 good signatures have followed a bad one** | 3.2 µs, as before the change, and 0.2 for the equations that fail |

So a provider that sends two forgeries a second to a validator at the peak takes the gain from all. Capacity against forgers is what it was.

**Repeated keys** would let two signatures share the term of their key, which is about half of one's cost. We did not build that.
A sweep already has one signature for all its coins, and two payments of one payer seldom meet in 40 ms at one validator.

## Hashing

A hasher gathers sixteen messages, and hashes them when it is full. All lanes take as many blocks as the longest, so messages of over 567 bytes go to the library, as do groups of under four.
That keeps one interface for one coin and for many. Sorting messages by length would save at most a tenth of the blocks, and was not built.
An earlier sketch hashed two coins side by side with the SHA instructions, and took a check from 2.6 to 1.8 µs. It would help processors without AVX-512, and is not built either: their signatures take 14 µs.

[The first trial](coin-hash.md#what-failed) was right that AES was slow only through its calls. A loop of twenty instructions mends that.

## One thread

A validator at the peak uses under a third of a core, yet each hand-over between its goroutines woke another core. It now follows the replicas' rule.
A worker of low priority must never hold the only thread, so an ordinary goroutine does the work until the process has more, or a payment has waited 100 ms.
Then the workers of low priority take over, and overload is met as before. We guessed that their locked threads were the cost. They were not.

## Calls, and their prices

`BenchmarkWhatHasAPrice` runs twenty nodes on four cores. These are µs in one run, with every answer checked. The calls come from a hundred callers.

| | validator | all nodes | price before | price now |
|---|---|---|---|---|
| a purchase | 7.4 | 45 | 1 | 1 |
| a repeat; a rejection; a forgery | 5.6; 7.3; 14 | 12; 59; 15 | 3 | 3 |
| an outcome among 2,048; among 1,024 in JSON | 1.5; 4.1 | 4.2; 6.3 | 1 | 1 |
| a coin among 2,048; among 1,024 in JSON | 2.9; 4.4 | 6.7; 10 | 1 | 1 |
| a message with one empty payment | 16 | 15 | 1/16 | 1/16 |
| 4,096 bytes of JSON | 45 | 43 | 1 | 1 |
| `Submit`; in JSON | 110; 130 | 157; 160 | 1/8 for the call | **1/2** |
| `Outcomes` of one; in JSON | 120; 128 | 151; 183 | 1/8 | **1/2** |
| `Coins` of one; in JSON | 126; 130 | 227; 213 | 1/8 | **1/2** |
| `Info` in JSON | 197 | 202 | 1/8 | **1** |
| a connection, with one `Info` | 2,430 | 2,420 | 4 | **12** |

**The worst is the call itself,** which costs a validator as much as sixteen payments in a stream. Most of that is `net/http`'s goroutines and system calls.
Making a handler for each call was 18 µs of it, so a caller's small calls now share one. A later run gave 77 and 105 µs for `Submit`,
but `Info`, which had not changed, also fell by a fifth. So the gain is within the noise.

A call's price cannot reach its cost, since a provider may reach its limit with a call for each payment. So that sets the rate for all traffic: a unit buys about 250 µs
of a validator's time, whatever it is spent on. Before, it bought 1,600 µs of `Info`, 1,000 of other calls or 600 of handshakes.
