# The step from idle, and the calm median

2027-01-08, from 04dc3138. Current. It amends [connections](connections.md), [one interval](one-interval.md) and [windows without the rating](after-the-election.md#windows-without-the-rating), and changes no stored format.

**Problem.** When the peak came to an idle cluster, the first second's payments waited 0.6 to 0.9 s, and 1.1 to 1.6 s at 1% loss. That spoilt the p99 of a whole minute.
The calm median was 222 ms for `retail` and 258 for capped `payday`, against an aim of 200.

*Q* is 32 Zen 3 threads without AVX-512 IFMA. *Z* is 20 cores of a busy Zen 5 virtual machine with it, and **its runs kept their logs in memory,** since other work filled its disk.
Runs are at 170,000 a second from idle, with real packets. *Capped* is `payday` with `--site-mbit 1224`. Most had a trace of every frame laid over the build, which costs a little CPU. No answer was wrong.

## Where the first second went

| stage | the first payments lost |
|---|---|
| The coordinator's window grew by half in each 100 ms, and let the whole load through after 700 ms. | about 300 ms |
| A validator's link to the coordinator had one cold connection, and opened fifteen more. | 140 to 200 ms, partly at the same time |
| The log's links, which have sixteen connections | under 20 ms at the median, since the window starved them |
| Checkers | nothing; no request went to a far one |

**We had guessed that cold connections were most of it.** The window was.

## The changes

1. **A batch shows the link's rate.** It leaves all at once, so its bytes and its time in the log's queue give a least rate after one trip. A window goes by that, up to 1.5 times the rating.
   On a thin link the batch queues for long, so a rating that is too high still opens nothing. At first the rule also acted on steady loads, and cost a simulated stall two elections. Since 653570f8 it acts only on a leap in the load.
2. **Connections are made ready for the rating.** An idle node pads its standing links, as a busy one did already. A validator also keeps four connections to each coordinator replica and to the checkers that it knows.
3. **A link adds connections only for a backlog that outlasts a dial,** and refills a window in at most eight writes. It used to dial after 10 ms, and write a kibibyte at a time.
4. **A busy validator closes a batch every 20 ms.** That begins at 20,000 × shards × (shards + 1) payments a second in the cluster, and needs no rating.

| Q, 5 s, three runs in turn | before | with 1 and 2 |
|---|---|---|
| `retail`: the first second's p50, ms | 630, 515, 442 | 256, 254, 248 |
| longest wait | 778, 673, 638 | 450, 426, 407 |
| capped: the first second's p50 | 496, 528, 541 | 266, 264, 269 |
| longest wait | 674, 659, 816 | 455, 459, 468 |
| a Submit's delay in the second 100 ms, at the median | 125 to 153 | 15 to 28 |
| connections opened under load | about 450 | about 235 |

Those runs allowed 4 ms for error in a batch's queue. It is now 12, because a leader overstates its idle trip by 5 to 20 ms.
**Changes 1 and 2 were not timed apart, nor 3 by itself.** Only 2 can affect a Submit's delay and the connections, so the last two rows are its gain.

Faults cost no more. These are the longest waits in seconds, capped, on Q, with changes 1, 2 and 4 switched off and on in turn. The host took 0.2 to 2.2 cores.

| | off | on |
|---|---|---|
| `two-sites` | 1.54, 1.36 | 1.37, 1.08 |
| `thin` | 1.56, 1.58 | 1.53, 1.41 |

In a third round the host took ten cores from three runs, which all gave payments up after 4 s. From the fourth, `thin` with the changes, it took three, and that run took 1.71 s.

## The interval

A payment's bytes are handled a batch at a time at each of seven steps, and under the cap one beat's entries take 33 ms to leave the leading site. So half the interval saves far more than the 10 ms of gathering.
These are single runs of 6 s. The grace is how long after the beat a coordinator waits for a validator that is missing.

| interval, grace | Q, `retail`: p50, p99, ms | µs apart from checkers | Z, capped: p50, p99 | µs; at checkers | a shard's entries a second | write calls a second |
|---|---|---|---|---|---|---|
| 40, 20 | 222 to 227, 344 to 362 | 40.5 to 42.0 | 238, 374 | 31.4; 5.8 | 37 | 12,400 |
| 40, 8 | 240, 363 | 42.1 | 240, 397 | 35.1; 6.1 | 32 | 12,000 |
| 30, 6 | 235, 373 | 47.9 | 210, 330 | 32.1; 5.3 | 44 | 13,000 |
| 20, 4 | 201, 358 | 45.0 | 194, 328 | 35.1; 5.9 | 55 | 14,900 |

The first row's figures for Q are the three runs above. The host took 14 to 19 of Q's cores from six further runs, which had waits of 10 to 35 s at every interval.

**So 20 ms buys 25 to 45 ms of the median with about 3 µs and 2,500 write calls a second.** The wait is the main job's number, so we took it. At low rates, or with many groups, we expect it to cost far more, and those keep 40 ms.
A constant 30 ms with the short grace is in 9dffc2e9.

**The short grace lost** (fca2549a). With six shards and three coordinators on Q it cut a shard's entries from about 50 a second to 32, and the write calls by a tenth. But CPU was 63.5, 61.7 and 60.2 µs against 64.5 and 60.7,
and the p99 was 320 ms against 310 to 314. A third run without it lost four cores to the host, and had a p99 of 1.8 s. So entries explain little of what that layout costs, and we do not know what does.

## Padding on a link that is thinner than its rating

The first version padded at the rated speed, unless a connection's round trip showed a queue of 50 ms. On the link of [bug 335](bugs/335-burst-under-a-high-rating.md), whose router holds 80 ms, that never showed. The
burst cost a leader in six runs of six, against none of four before. Now a node's bursts of padding begin at 64 KiB, grow by half, and fall to a quarter when most of them meet a queue of 10 ms.
With the logs in memory the burst then cost a leader in none of six runs, but in three of nine with change 1 or 2 off, and in six of nine on a busy disk. Many clusters shared the machine, so those counts are rough.
Padding that traffic had paid for was still unbounded, and a later commit bounds that too.

## Where it ended

These runs are on Q, from idle, with the window rules of 653570f8. Figures in bold miss their aim.

| case | p50, ms | p99, ms | longest wait, s | µs apart from checkers |
|---|---|---|---|---|
| `retail`, 8 s | 198, 200, 198 | 342, **360, 373**; at most 309 in each second after the first | 0.40, 0.42, 0.46 | **44.0, 46.0, 45.3** |
| capped, 60 s | **216** | 344 | 0.45 | 51.1 |
| capped and `--wan lossy`, 10 s | 445, 373, 338 | 1,274, 934, 810 | **1.51,** 1.12, 0.87 | 48.4, 48.1, 43.9 |
| 350,000 a second for 60 s, with `--ahead --coordinators 3 --shards 2` | 250 | **698** | 0.86 | 43.0 |

- **At 1% loss the step is not mended.** Its backlog takes five to seven seconds to go. One run on Z with 4 ms of error and the older windows had a longest wait of 0.57 s, and one with the present rules 1.29. We have not isolated the cause. A lost packet passes for a queue, so change 1 sees a slow link there.
- **At 350,000** the first three seconds have a p99 of 690 to 810 ms, and the fifth to ninth about 350. The window still lets only half the load through for the first 500 ms. Six runs of 7 s with two or three shards had p99s of 544 to 826 ms, apart from one that collapsed, with four elections.
  On Z, 360,000 took about 15 cores, with a p99 of 688 ms over 7 s. Two runs of 3 s, whose leaders a profiler had unseated beforehand, had 1.1 and 1.4 s.
- Coordinators and shards still open about 200 spare connections in the step. That takes a shard's leader about 14 ms.
