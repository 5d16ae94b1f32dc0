# One batch interval, and fewer messages

2027-01-08. **It came back with [one queue](one-queue.md).** At first it was built, timed and removed, since [faults cost more with it](#why-it-lost).

## The problem

At 170,000 payments a second, bccdaaf2 took 86 to 89 µs of server CPU for each. The hardware's limit is about 8. Half went on messages and
wake-ups. The waste also cost time: when the host took four of the machine's 32 cores, the cluster was overloaded.

Except under [Why it lost](#why-it-lost), figures are from **earlier trials** on bccdaaf2. They are `retail`
on the reference network, in steps of two to six seconds after a rising load. *Q* is a quiet 32-core EPYC virtual machine without AVX-512 IFMA. *Z* is
eight cores of a busy Zen 5 one, where times swing by a fifth.

One line fitted all loaded runs on Q, from 20,000 to 350,000 a second, to about a tenth:

**cores = 0.21 ms × write calls a second + 43 µs × payments a second.**

A write brings about three wake-ups, and waking a thread with a packet took 60 to 105 µs on Z. So a small frame costs as much as five to eight payments.
The interval of 10 ms, with its parity, made 35,000 writes a second, or seven cores. That of 40 ms made 8,400 to 10,000 at lower rates.

## What was built

| change | gain by itself | price |
|---|---|---|
| The batch interval is 40 ms at any load. Parity, the judging of load and of cores, and the double batch are deleted. | 21 µs on Q | a median of 227 ms, against 163 to 205 |
| A busy client sends every 20 ms and not 5. Answers leave every 10 ms and not 1. Streams' heartbeats share a wake-up. | 0.08 to 0.12 cores on Z | 15 ms |
| A client keeps deadlines that come in order in a list, and not in its heap. | the client: from 3.5 µs to 2.1 | |
| The gateway decodes payments into shared blocks. | within the noise | a decoder, which a fuzz test compares with the library's |

| Q, 170,000 a second | servers, µs | p50 / worst second's p99, ms |
|---|---|---|
| bccdaaf2 | 87.8, 86.1, 89.4; overloaded: 240†, 108†, 91† | 163 to 205 / 248 to 291 |
| one interval alone | 66.1, 66.7; overloaded: 128† | 227 / 354 |
| all four, with [the cheaper lab](cheaper-lab.md) and two coins hashed side by side | 51.0, 56.9, 55.3, 54.5, 55.1; overloaded: 81† | 232 to 251 / 365 to 477 |

† The host took four cores or more.

**So about a third of the CPU was bought with about 70 ms of the median wait.** Clusters under about 40,000 payments a second already had
the interval of 40 ms and no parity, so they paid only the 15 ms.

## Why it lost

The code with all four changes ran in turn with the code just before them, three times each, at 170,000 payments a second with real packets. The machine was a
32-core EPYC without IFMA. Its host took 1.1 cores from the first run of the code before. No answer was wrong or missing.

| | before | with one interval |
|---|---|---|
| `retail` for 20 s: server CPU, µs | 89.8, 86.0, 81.2 | 61.5, 58.2, 54.2 |
| p50, ms | 183, 171, 168 | 259, 253, 248 |
| p99, ms | 883, 618, 704 | 877, 752, 650 |
| longest wait, s: `retail`, `--wan lossy` | 4.8, 2.2, 2.1 | **16.2, 10.1, 7.9** |
| `payday` for 24 s, `--site-mbit 1224 --fault two-sites` | 1.99, 2.35, 2.06 | **13.8, 2.46, 2.65** |
| the same with `--fault late` | 1.61, 1.54, 1.79 | **2.81, 4.21,** 1.84 |

No fault's longest wait may get worse for the sake of CPU, and all three did. We did not time the interval, the parity and the slower messages apart, so we do not know which is to blame.

**We had guessed that a fault would cost about 70 ms more, like the median. The tests at low rates gave no warning.** With the changes,
`sim --fault each --seed 1 --seeds 60` had a longest wait of 1.60 s. With `--whole` it had 1.50 s, against 1.79 before, although eight of the twelve faults
took 16 to 142 ms longer. (A few unrelated commits also lay between those two builds.) The simulator's long tests passed. So did a rolling restart of real processes, and losing two sites during a move. Under about 40,000 payments
a second, both designs have the same interval and no parity.

**It should come back together with a new flow control.** To bring it back, revert the commit "intake: bring back the short batch intervals, parity and prompt messages",
and repeat the table above. That deletes seven unit tests of the intervals and of parity, which then need rows in [the record of changed tests](changed-tests.md).

## What gave too little

| tried | result |
|---|---|
| a shard's locks in a ring (the commit "hot: try locks in a ring") | 372, 374, 392 ns a hash, against 447, 358, 387 |
| both buckets of a hash on one page (the commit "table: try both buckets of a hash on one page") | 337, 387, 293. With the ring, a fifth less on Z, but 241 and 326 against 286 and 300 on Q. |
| prefetching interleaved with the work | 502, 384, against 418, 421 |
| 4 standing connections for a log, and not 16 | 92, 85, 77 µs against 81, 92, 89, at 40,000 a second |
| an interval of 80 ms | 7 µs less at 40,000 a second, for 50 ms more. It may suit machines of one core. |

We also made the interval a constant, and took it out of the Submit (the commit "coordinator: try a constant batch interval that no Submit names").
That deletes little. It would give a cluster of over 125 shards a quarter more batches, and another interval would then need a new level. So a Submit
still names its interval. The trial showed that a busy coordinator waits 60 ms from its last batch for a validator that has stopped. The story of that
expects 30, since its Submits name no interval.

## Not built

- Lining the stages up, so that a payment waits for one interval in all. The client's 20 ms and the validator's 40 know nothing of each other.
- Holding writes to the interval at any rate. They still grew to 26,000 a second at 350,000 payments. The likely causes are batches that close at 384 KiB, and
  frames that are cut to fit connections. The estimate is 8 µs at that rate.
- Batches as columns, for an estimated 7.5 µs, and one direct write for each log record, for 0.3 cores.
