# A wallet that can serve a bank

## The problem

A bank that did not use Go had nothing safe to run. A service for it must make 10,000 payments a second for a million owners, open in 5 s, and grow by at most 1 KB for each.
The wallet read both its files to open, kept 50 bytes of memory for every row, ran all changes one at a time, and wrote about eleven pages at random for each payment.

## The choices

The options that lost were weighed by estimate, and were not built. The chosen ones were built together, so no gain was measured by itself.

| question | chosen | instead of | why |
|---|---|---|---|
| How is a missing row noticed without reading all? | A tree of hashes over sections of up to 32 rows. | Reading the file in the background. | No key could be called new until that had ended, and the memory would still grow. |
| How are random pages avoided? | A log in the store, and a backlog that each commit sweeps a little. | Pebble, or rows in order of owner. | One file, its salvage and the mirror stay as they were. A quiet store sweeps everything at once, as before. |
| How do changes use many cores? | One lock for each owner. The few that touch others run again, alone. | A pipeline with one thread of logic. | That thread would need about 100 µs for a payment. |
| How is a statement found? | Each line names its owner's last, and its last from an earlier day. | An index by owner and time. | That costs a random page and 90 bytes. The links give pages newest first. |
| What names a line of a list? | The key names the whole list, and batches follow from its sorted lines. | A key for each line, by its number or contents. | Editing the file between two runs could then pay someone twice. |
| Where are callers' tokens? | In the store. | In a file beside it. | Whoever could write that file could spend without the passphrase. |
| How does the wallet ask for two sites? | By a value in the context. | By further methods of the client. | A wrapper that lacked them would lose the protection in silence. |

Every payment now asks two sites for its outcome after the first answer, which adds a round of consensus and two questions. The questions share requests. Counting the first answer as one of the two would save one.
`--one-site-up-to` saves only a receipt's second question, and that gain was not measured.

`--dry-run`, `--all` and `keygen --encrypt` are off because they change what a command does, and have no gain to measure.

## The runs

Each was run once, on three cores with AVX-512 IFMA, while other work had the rest of the machine and its disk.

| run | result |
|---|---|
| `BenchmarkWalletAlone`, 50,000 owners, 160,000 payments, no HTTP or cluster | 6,065 a second. The one thread that commits took about 55 µs of CPU for each. The store grew by 937 bytes for each, and the mirror by 2,072. It opened in 6 ms. |
| `BenchmarkService` on `reference`, 20,000 owners, with the cluster and the load on the same cores: payrolls | 20,000 in 2.8 s, and 200,000 in 10.5 s. |
| the same: starting until the first answer, and a statement of three lines | 0.2 to 0.7 s, also after a kill; 2 ms. |
| the same: 1,500 payments a second for 6 s | **Overloaded:** p99 1.7 s, and 30 over 2 s. With two sites gone, p99 6.3 s, and 6,968 over 2 s. The service took about 1 ms of CPU for each, its start included. |

So 10,000 a second on eight cores, two seconds without two sites, and a million owners have not been shown. In the short runs the store grew by 2.2 to 2.8 KB for each payment, probably because its log and spare pages grow first.

## What failed

The first version let a change take the lock on the lines after it had chosen its layers of the backlog. It then missed newer layers, and 2,000 updates counted to 1,801. `TestUpdatesOfDifferentPartsLoseNothing` found that.

## Eight cores

2027-01-08, at 2f1c014b. The service had eight cores of its own, and the cluster and the callers ten. Each case ran once.

With 200,000 owners it opened in 0.24 s, and payrolls of 20,000 and 200,000 took 3.3 and 10.3 s. **At 10,000 single payments a second it collapsed:** the median wait was 20 s, the longest 36 s, and each took 2.7 ms of CPU.

| trial | what it showed |
|---|---|
| 256 calls for each connection, in place of 4,096 | net/http looks at every open call for each frame that it sends. That fell from 15% of the CPU to between 2 and 5%. |
| Growing a call's stack at once | Copying stacks had taken 5%. |
| Only as many transactions at once as there are cores | The commit's share of the CPU rose from about 4 to 10%, so it had probably been waiting for locks. |
| Huge pages beneath the heap | Nothing. Page faults took 16%, and had taken 12%. |

With all of these it still fell behind at 7,000 a second, with under six of its cores busy. So something waits, and we have not found what. The trials are in the history, and [a later entry](service-speed.md) has what waited.
