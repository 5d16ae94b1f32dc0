# What messages, writes and wake-ups cost

2027-01-08, after [one batch interval](one-interval.md) came back. Current.

## The problem

With one interval of 40 ms, a payment cost 37.6 µs of server CPU at 170,000 a second, and the median wait was 208 ms. The aims are 25 µs and 200 ms.
This entry covers what is spent on moving and saving payments, and not on deciding them.

Unless a table says otherwise, figures are from twelve cores of a busy Zen 5 virtual machine with AVX-512 IFMA, with `retail` at 120,000 a second, two
groups of each kind, and real packets on the reference network. Shares are from `perf record -e cpu-clock`. That machine swings by a fifth between runs.
So each change was switched on at two sites and off at two others, **in one run**, and followers were compared with followers.

## Where it goes

In µs a payment, over all nodes. The first profile is from the fourth second of load, while heaps still grow. The second is from the eleventh, with direct writes at two sites.

| stage | fourth second | eleventh second | the hardware's limit at 170,000 |
|---|---|---|---|
| log writes + marks | 3.5 + 1.4 | 1.9 + 0.6 | 0.4 |
| transport and its TLS, with the imitated network | 5.2 | 3.4 | 0.6 |
| Raft and the loop | 2.4 | 1.5 | 0 |
| Go's scheduler + its monitor thread | 3.7 + 1.9 | 2.0 + 0.8 | 1.5 |
| collector + page faults | 1.1 + 3.0 | 0.5 + 1.0 | 0 |

The second profile is also from a quieter moment of the host, so the columns do not show a gain. What is left is about three times the budget's 5 µs at this rate, and it is flat:
apart from system calls and AES, no function of the transport takes 0.15 µs.

A replica sleeps 27 times in an interval: ten for frames and timers, eight in the monitor thread, and seven for the disk. A sleep and its wake-up cost about 32 µs.
A group sends 27 frames in an interval: 4 of entries, 4 answers to them, 8 for early commits, 4 testimonies and 7 heartbeats. None of that grows with the rate.
**So the next large step is fewer groups or fewer frames, and not cheaper ones.**

## Log writes

Eight writers appended and synced every 16 ms, on ext4. This is CPU for each write in µs, of which about 120 is the writer's own sleep.

| | 35 kB | 290 kB |
|---|---|---|
| through the page cache, as before | 322 | 425 |
| the same, and dropped from the cache after each sync | 330 | 368 |
| **whole pages direct, and both ends through the cache** | 299 | 308 |
| the same, but the first end is written directly too, with the saved bytes before it | 250 | 259 |
| one direct write, padded to a page | 246; 230 with `O_DSYNC` | 253; 263 |
| the same into a segment that was written in advance | 238 | 236 |

In a cluster the cache costs more than here, since its pages are often new to the virtual machine. Direct writes took a shard follower's log from 0.29 and 0.31 µs a payment
to 0.16 and 0.17, which is **0.7 µs** over five sites. Checkpoints are written the same way.

The last row would save 0.1 µs more at the peak. It needs a new format, and a new way to tell a torn record from a damaged one. The fourth row writes
bytes that are already saved from our own memory. We took the third, which needs no new argument for safety:

- The file gets the same bytes and the same length as before, so every release reads it.
- `File` promises only that a write may be lost or torn until `Sync` returns, and `fdatasync` covers the inode, whichever descriptor wrote to it.
- No page is written both ways, and an append's direct pages hold nothing that was saved before.

The marks and anchors are unchanged. Moving the marks only now and then would save up to 0.6 µs, but a damaged last record could then pass for a torn one, and a backup for the original.

## The wait

A trace of every frame showed three waits that knew nothing of each other.

| change | by arithmetic |
|---|---|
| A response says when the validator's batch closes, and a busy client's ticks fall just before that. | 5 to 8 ms |
| A batch grows to 1.5 MiB while the workers keep up. At 384 KiB it closed early from 29,000 payments a second at a validator, and the rest could miss the coordinator's batch. | up to 40 ms for that rest |
| A response waits at most 3 ms after the last, and not 10. | about 5 ms |

Together they took each second's median from 205 to 218 ms to 186 to 191, in one run each. That was at 24,000 a second at each validator, where the size of a batch plays no part.
With one validator at 34,000 a second, four seconds' medians were 186 to 193 ms with the larger batch and 191 to 201 without. With IFMA off they were 206 to 222, against 206 to 213.
So a larger batch gains a little where signatures are cheap, and loses a little where they are not.

BBR spreads each large frame over about 11 ms, and a payment is in two such frames. Cutting each over four warm connections might save 14 ms, for about 0.6 µs. That was not built.

## Loss, and cold connections

The commit "transport: time a log and Submits on the delay line, through a change of leader" has this trial. One site sends four others 290 kB of log every 40 ms, and they send it 90 kB each.
Then another site takes over, with 640 ms of that waiting. Figures are ms beyond the path's delay, from one run each.

| | 0.1% loss | 1% loss |
|---|---|---|
| calm, the log: median, p99, longest | 12, 73, 111 | 59, 158, 177 |
| calm, Submits | 10, 69, 92 | 46, 109, 136 |
| the first two seconds after idle, longest: the log; Submits | 113; 306 | 246; 403 |
| a new leader with cold connections, longest: the log; Submits | 285; 309 | 484; 485 |
| **with padded ones** | **155; 241** | **263; 386** |

So a hop at 1% loss costs one round trip, and three at the worst. **The transport does not explain waits of 8 to 16 s there,** and its stripes and timers were left alone.

Padding saves about 200 ms over the two hops, or 300 at 1% loss. It costs up to 840 kB for each spare link, once. It needs no word from the replica: a validator
or a follower pads with at most half as many bytes as its own traffic has, so a leader and a quiet node send none. Without BBR an idle window closes again, and the padding gains nothing.

With eight such trials on four cores, every link opened all the stripes that it may, and frames were seconds late. A link cannot tell a want of cores from a full window, and the handshakes make it worse.

## At the peak

These changes alone, on top of 083f952d, ran in turn with that commit at 170,000 a second. The machine was a quiet 32-core EPYC **without IFMA**, and both had the earlier flow control.
The host took two cores from the first run before. No answer was wrong.

| | before | with these changes |
|---|---|---|
| `retail` for 12 s from idle: server CPU, µs | 71.8, 58.4, 59.0 | 58.9, 59.6, 58.1 |
| p50, ms | 286, 250, 248 | **256, 256, 261** |
| p99, ms | 966, 474, 640 | **560, 701, 710** |
| write calls a second | 11,558, 11,078, 11,336 | **12,314, 12,453, 12,699** |
| `payday --site-mbit 1224 --fault two-sites` for 9 s: longest wait, s | 7.0; twice some were given up after 8 | 3.8, 2.3, 3.1 |
| payments over 2 s | 991,228, 230,760, 676,715 | 223,369, 3,189, 9,130 |

**So on that machine the calm run shows no gain in CPU, and its median is about 8 ms worse.** We suspect the larger batch, whose signatures one worker verifies. The failover is much better, but the fault came
before the start's backlog had gone, and we did not time the padding apart. Direct writes take three calls for a record, and the shorter gap makes more responses.

With three groups of each kind, one run of 8 s made 16,352 write calls a second. **The aim of 12,000 is missed.** By a trace at lower rates, a group makes 1,200 to 1,600, and a validator about 800, of which 200 are
the heartbeats of clients' spare streams.

A step from idle still meets cold connections, since padding follows the traffic. A validator's first Submits are up to 300 ms late, while its link opens more stripes. Keeping eight ready to each leader was not timed.

## Tried and left out

| option | result |
|---|---|
| huge pages under the Go heap (the commit "node: try huge pages under the heap") | coordinators' followers 1.29 and 1.52 µs against 1.21 and 1.23; shards' 1.95 and 2.01 against 1.99 and 2.01 |
| HTTP/2 frames of 512 KiB and not 64, for fewer window updates | 609 writes a second at a validator, against 637 |
| a validator's workers at ordinary priority, with six threads | 2.28 µs a validator, against 2.32 and 2.18. With one thread it was 1.94 and 1.82. |

**Wrong guesses.** That a write in advance is what makes direct writes cheap: nearly all of the gain is in leaving out the cache. That page faults were a lasting cost: at shards they
end once the heap has grown, and at coordinators they are mostly the outcomes' own growth.
