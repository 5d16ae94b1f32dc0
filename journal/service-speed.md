# The speed of the bank's service

2027-01-08. [The service](bank-service.md) must make 10,000 single payments a second on eight cores. It collapsed there, with half of its cores idle.
It no longer collapses, and now uses seven of them. **It still carries only about 8,000 a second.**

## What was serial

A dump of the goroutines under 10,000 a second, when 3.8 cores were busy, showed three things.

1. **The lock on the lines.** 6,284 payments waited for it, each with a transaction of bbolt open. Its holder kept it until its own transaction had ended.
   That takes bbolt's one lock, and under it a search of all open transactions. So the longer the queue was, the slower it moved.
2. **HTTP/2.** For each frame that it sends, net/http looks at every open call of the connection. That took 17% of the CPU, on one goroutine for each connection.
3. **The sweep.** Every commit swept 4,096 rows, which took 65 ms. Each of a payment's two saves waited 120 ms, and the commits swept barely the six rows that each of 10,000 payments leaves.

## The changes

`BenchmarkService` ran on `reference`, with the service on eight virtual cores with AVX-512 IFMA, and the cluster and the callers on twelve others. The rest of that machine was very busy.
Each row is one run of 9 to 15 s, with 60,000 to 150,000 owners, and includes the rows above it. Runs of one build differ by about 15%, so **no small change was shown to gain by itself.**

| change | offered, a second | result | CPU for each |
|---|---|---|---|
| none | 10,000 | collapse, with 3.8 cores busy | |
| A lock for each table of the backlog; a bound on running transactions; the lines unlocked before bbolt's transaction ends; another scheduler for HTTP/2 | 10,000 | 7.3 cores busy, about 6,000 paid a second, and then a collapse | about 1,100 µs |
| the same | 6,000 | p50 0.65 s, p99 1.2 s | 950 µs |
| A sweep of 128 pages for each commit; a Bloom filter before the backlog; records that fill their pages; a payee's key checked by three powers; huge pages | 8,000 | p50 0.45 s, p99 0.78 s. A commit takes 12 ms, and a save 35. | 750 µs |
| the same, without huge pages | 10,000 | 8,700 paid a second; p99 3.9 s | 810 µs |
| Refusing once 8,192 transactions wait; growing a stack once; buffered reads | 10,000 | **Worse:** p99 19 s. A payment passes the store's queue four times, so they went round in waves of up to 29,000. | 1,050 µs |
| New calls wait before the store, and are refused when that queue is full | 10,000 | 6,300 paid a second, while refused callers repeat every 50 ms | 980 µs |
| Fewer allocations; shared questions spaced 8 ms apart | 8,000 | p50 0.49 s, p99 0.89 s | 770 µs |
| the same | 20,000, not repeated | 6,400 paid a second, with a p99 of 2.4 s. Refusals took 6 ms, with a p99 of 0.38 s. | |
| The lines unlocked before the owner's rows join the backlog; 256 locks for the owners in place of two; stems in the filter | 10,000 | 7,700 paid a second, while refused callers repeat; p99 5.4 s | 900 µs |

Profiles give these gains by themselves, in µs for a payment: the key's check from 65 to 12, look-ups in the backlog from 54 to 18, commits from 136 to 85, and stacks from 22 to 8.
Fuller records took the mirror from 2,330 bytes a payment to 1,870.

## What failed

- Huge pages under the heap left the allocator's share of the CPU as it was, 10.4% against 10.9%.
- Spacing the client's shared questions evenly left their wait at 200 ms. A lone question takes 155, so a shared one probably waits for its slowest group. It is in the history, as "client: space shared questions evenly".
- Buffered reads and yielding before small writes saved 10 µs at most.
- The sweep was meant to rise with the backlog, but by a slip no commit used that rule, so the backlog had no bound. The linter found it, and no test had.
  **Every run above swept too little,** and so understates the lasting cost. `TestScatteredWritesKeepTheBacklogWithinItsBound` is new.
- We expected one serial section and then a fast service. Behind it was a flat profile.

## The roofline

Eight cores give a payment 800 µs, and the one thread that commits gives it 100. The cryptography takes 40 µs, and the disk a few pages, so the hardware would allow well over 20,000 a second.
This is where 730 µs go, at 8,000 a second:

| part | µs |
|---|---|
| HTTP/2, its system calls, the guard and the codec | 138 |
| the wallet's logic, and hashing the payment about ten times | 107 |
| allocating about 35 KB, collecting it, and stacks | 104 |
| finding, reading and checking about eleven sections | 95 |
| commits and the sweep | 80 |
| beginning and ending four transactions, and their own rows | 62 |
| the backlog | 49 |
| deriving a key, signing, and checking the payee's | 39 |
| the scheduler | 36 |
| the client | 21 |

A p99 of a second at 10,000 needs about 550 µs.

## What to try next

- **Put the owner before the table in each key.** A payment would read two or three sections in place of eleven, and the sweep would write half the pages. We estimate 125 µs. It changes the format.
- Serve HTTP/2 without five hand-overs between goroutines for each call, or let one call carry many payments.
- Let a payment spend the change of one that is under way. An owner with one coin now pays in turn, so three payments together take three times as long.
- Check the files in short transactions. The hourly `Verify` holds one, and bbolt reuses no page meanwhile. Under a steady high load the store would grow by all that is written in that time. No run was long enough to meet it.
