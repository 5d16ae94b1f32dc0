# What the client library costs

10 January 2027, after a3b41ce9. Current.

## The problem

At the peak the library took 16 µs a payment, a quarter of what the whole cluster took: 10.5 in its code, 2.0 on its disk and 3.3 on the network. Of its code, steering ids was 3.6 and the journal's base64 1.4.
A payment that waits 40 ms is written to the journal as unanswered, and nearly all wait longer. Its confirmation then wrote it again.

A client that only asked got 4,000 to 5,300 answers a second, while plain calls got 88,000. Its window of 256 KiB grew only with payments.

## The journal

- **A confirmation that names its payment by its ref** needs no new format, and was tried first. But the payment's line may be in a file that has been trimmed, or on a disk that has been replaced, and copies with other signatures share a ref.
- **So a confirmation points to the payment's place in the same file.** The writer decides that as it writes, and repeats the payment after any change of file. A payment of 350 bytes takes 402, where it took 964.
- **Records are binary, with checksums.** A newline no longer shows where a record begins, so each head has a check of its own, which covers its place. A test changes every byte of a file in turn.
- **The files' names still match the old pattern,** and each record ends in a newline. An earlier release's `wallet claims` then reports damage. With another name it would have found the journal empty, and said nothing.

## Steering

Sixteen tries at once in vector lanes would, by arithmetic, have about halved its cost, and were not built. With the default placement every coordinator is led from one site, so a steered payment settles no sooner.
It also tells the payee the payer's site, and puts a large bank's whole load on one coordinator. Validators now say when steering gains nothing. With five coordinators or more it still narrows a validator's peers, and stays.

## Questions

Answers that come within 300 ms grow the window, and are forgotten over 500 ms. On a full link the queue makes answers late before the copies go to other sites, so the growth stops.
A cluster that is slow stops it too. On two crowded cores that held a client to 17,000 answers a second, where it had 3,000.

## Measured

One run each on a quiet machine of 32 cores without IFMA, with five clients at 100,000 a second, from the generator's profile. Its payments were not steered in either, so steering's 3.6 µs comes on top of the first column.
The cluster of the first run fell two seconds behind, which inflates it.

| µs a payment | f88cf4e6 | 836acd12 |
|---|---|---|
| the journal, with its disk | 7.1 | 2.2 |
| the sender, and the caller's callbacks | 6.4 | 3.4 |
| `Send` | 3.0 | 1.9 |
| the network | 3.9 | 3.0 |
| all | 20.3 | 10.4 |

**That misses the aim of 6.** The network alone is half of it, in the standard client of HTTP/2 and the kernel. `Send` decodes and hashes each payment again, for its ref, and a payment is still six allocations.

A client that asked 100,000 questions a second, in calls of 20, got 3,000 answers a second and then none. It now got 35,000 a second in the first four seconds, and 104,000 after.
It did not work off the backlog of that start, so the waits stayed at 2.2 s: 32 requests of 1,024 are all that may be under way. Doubling them broke the rule by which questions gather, and was reverted.
