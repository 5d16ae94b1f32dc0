# The speed of the bank's service

2027-01-08. [The service](bank-service.md) must make 10,000 single payments a second on eight cores. It collapsed there, with half of its cores idle.
It no longer collapses, and now uses seven of them. **It keeps a p99 under a second only up to about 7,000 a second.**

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

## The targets

These are of ddb049e1, with a million owners, of whom 72,000 paid. The machine was quiet, and had no IFMA. The service had eight virtual cores, and the rest 24. Each spell of payments lasted 12 s.

| | bound | both codecs | gRPC | JSON |
|---|---|---|---|---|
| a payroll of 20,000 | 5 s | 2.0 s | 2.0 s | 2.3 s |
| a payroll of 200,000 | 50 s | 7.2 s | 7.1 s | 9.3 s |
| opening; the longest after a kill | 5 s | 0.28 s; 1.07 s | 0.25 s; 1.18 s | 0.26 s; 1.02 s |
| a day's statement, of one or two lines | 100 ms | 2.1 ms | 2.2 ms | 1.7 ms |
| p99 at **6,000** a second | 1 s at 10,000 | 0.83 s | 0.75 s | 0.75 s |
| the same while two sites vanish: the longest, and how many of 72,000 took over 2 s | none | **3.27 s, 283** | **2.45 s, 17** | **2.58 s, 69** |
| of those, how many had not waited for their owner's earlier payment | | 5 | 1 | 0 |
| the mirror's growth for each payment | 1 KB | **1.9 KB** | **1.6 to 1.9 KB** | **1.6 to 1.9 KB** |

At 10,000 a second, a build from before the last row of changes fell behind there. Its p99 was 17.7, 10.6 and 12.5 s, and it opened within 2.4 s after a kill. ddb049e1 was not run there at that rate.

These are single runs of ddb049e1 on the busy machine.

| offered, a second | owners | result |
|---|---|---|
| 7,000 for 35 s | 200,000 | p99 0.68 s, and none over 2 s. The store grew by 922 bytes for each, and the mirror by 1,848. |
| 10,000 for 8 s | 80,000 | **p99 1.31 s,** and 9 over 2 s |
| the same while two sites vanish | 80,000 | **13,999 over 2 s,** up to 4.5 s |
| 20,000 for 8 s, not repeated | 80,000 | It confirmed 7,556 a second, with a p99 of 2.4 s. Refusals took 53 ms, with a p99 of 0.56 s. |

In spells of about 10 s the store grew by up to 1.7 KB for each payment, probably because its log grows first. The mirror keeps both states of each payment, and keeps those twice, so only another format would bring it to 1 KB.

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

- Replace the scheduler of HTTP/2 before Go 1.27, which ignores our choice unless it is built with the tag `http2legacy`.
- **Put the owner before the table in each key.** A payment would read two or three sections in place of eleven, and the sweep would write half the pages. We estimate 125 µs. It changes the format.
- Serve HTTP/2 without five hand-overs between goroutines for each call, or let one call carry many payments.
- Let a payment spend the change of one that is under way. An owner with one coin now pays in turn, so three payments together take three times as long.
- Check the files in short transactions. The hourly `Verify` holds one, and bbolt reuses no page meanwhile. Under a steady high load the store would grow by all that is written in that time. No run was long enough to meet it.

## How to repeat the runs

```sh
go test -v -timeout 1h ./internal/lab/wallets -run '^$' -bench Service -rate 10000 -service-cpus 0-7
```

That times payrolls, single payments, the loss of two sites, opening a million owners and a statement, and gives the files' growth. `kestrel-lab bank` measures sales and payrolls between two banks.
