# Delivering every receipt

2027-01-10, from a3b41ce9. Current. [The service's page](../docs/service.md#delivering-receipts) says how to use it.

## The problem

A payroll of 50,000 was confirmed in 6 s, and the staff's bank learnt of none. An address named no bank, `PayList` took no URL, and `Receive` needed an owner's name that the payer lacks.
By hand it took 50,000 calls and 62 s. Where a request had a URL, each pair of banks had to swap tokens, and [one receipt went in each post](receipt-queues.md), at 700 a second.

## The choices

Only the chosen options were built. The others were weighed by argument.

| question | chosen | instead of | why |
|---|---|---|---|
| Who carries a receipt? | The payer's service. | An inbox in the cluster. | The cluster keeps only hashes, and its log would grow by more than the payment itself. |
| How does an address name its bank? | `kes1…@name`. | A field inside the address. | The part before the `@` is today's address, so a coin's owner does not change, and an old program refuses the whole. |
| How does the payee's bank find the owner? | An index of addresses. | The owner's name, sealed, in the address. | That needs no row, but makes addresses up to three times as long, and nobody could add `@name` to one that they have. |
| Where is the directory? | In the map, set by the operator. | Set by each provider. | Every bank calls these addresses, so a provider could aim all the others at any host. |
| How do banks know each other? | TLS, with their credentials, at a port of its own. | Signed posts to the service's port. | Receipts show owners and amounts, so the payee must be proved before they are sent. That port also has the calls that pay. |
| What is saved? | One row for each payment and provider, in the payment's own commit. | A row for each receipt. | A list's payment has 1,000 receipts, and they follow from it. |
| What does a repeat do? | It delivers again. | Nothing, once delivered. | That needs a row kept for good. Delivering twice does no harm, and it mends a wrong name, or wages that were paid before this release. |
| Are all requests delivered? | Only with `deliver`. | Always. | A till that calls `Receive` would find the coin taken, and hand nothing over. |
| When does a post leave? | As soon as one of 32 places is free. | After a wait to fill it. | A quiet bank waits for nothing, and a busy one's posts grow by themselves. |
| When may a payee say "taken"? | Once its store has won a turn after the coin's commit, whatever kind of coin it is. | After the commit. | The payer then forgets the receipt, so an old copy that said so would lose the coin. At first only sales waited. |

## The bank's day

A cut-off is a place in the feed, since each line has its owner's balance. Saving every balance instead would write millions of rows each day, and hold up payments.
A receipt over an owner's limit is left with the payer's bank. Keeping it as owed back would pass the limit at once, and the cluster lets only the payee send a coin back, so returning one is a choice of the bank's.
Both are tested only in one process, and not under faults.

## The runs

`kestrel-lab bank` ran on the `reference` network, with a passphrase. The cluster's nodes, both banks, four database servers and the load all shared **three cores** with IFMA, on a machine whose load was 85 to 330. So waits are long, and rates are low.
No run lost a transfer, paid one twice or left one undelivered, and the books agreed in each.

Its first run, with marks, gave a median of 1.8 s at 50 sales a second, and 865 receipts a second for a payroll. The two worst costs that it showed are mended.

- **A wage went the way of a sale,** with a dozen transactions, each of which decrypts and hashes the sections that it reads. Now the wages of one delivery share a look-up and a turn, and take one transaction each.
- **A sale made five trips to the cluster in a row,** of about 150 ms each: the payer's turn, the payment, its question to a second site, the payee's look-up and the payee's turn. Now the receipt leaves before the third.

With turns, `--sales 2 --duration 12s --owners 20000 --payroll 50000` gave the following in three runs each. The first change is for the payroll, and the second for the sale. We did not run each alone three times: by itself the first took the payee from 665 to 318 µs, and the second then took the median from 842 to 595 ms, in one run each.

| | before | after | target |
|---|---|---|---|
| a sale's median, ms | 988, 852, 820 | 641, 614, 707 | 500 |
| the longest of 24 sales, ms | 6,294, 1,029, 977 | 2,924, 877, 947 | 1,000 |
| the payee's CPU for a receipt, µs | 833, 1,008, 842 | 290, 323, 279 | |
| the payer's, which includes paying | 156, 140, 126 | 73, 78, 72 | |
| receipts a second, from the list's call until the last is taken | 897, 1,436, 1,625 | 3,650, 3,388, 2,913 | 20,000 |

After the changes, making the request took 10 to 16 ms, paying it 470 to 530, and the rest 130 to 145.

One run for each fault, with `--sales 50 --duration 15s --owners 2000`:

| fault | median, p99 and longest sale, in s | longest time in which no sale ended |
|---|---|---|
| `lose-instance`, at both banks | 1.3, 5.9, 6.2 | 2.8 |
| `lose-database`, at both banks | 1.0, 2.5, 3.1 | 1.3 |
| `dead-bank`, with 40,000 receipts | 1.1, 2.0, 2.6 | 0.8 |
| `two-sites` | 1.3, 2.5, 3.5 | 0.9 |

## What stands in the way

- **20,000 receipts a second has not been shown.** At 300 µs each, the payee needs six cores, and we had three for everything. Over a third of that is reading sections, about eight for each wage. The list itself took 7 s to pay, since its payments wait for each other's change.
- **A sale's 500 ms.** Four trips are left, and the safety of each bank needs its two. Only quicker trips can help.
- **A sale's 800 µs.** It cost 5.4 ms at 300 a second, which filled the cores, 14 to 20 ms at 50, and about 100 ms at 2, where idling counts. The profile is flat: a fifth is commits, a fifth is reading sections, and the rest is spread over some thirty transactions and three calls.
- **Five seconds after a writer is lost.** Sales ended again within three, but one took 6.2 s. We did not trace it.
- Each bank has one writer, so `--instances` adds only standbys. The lab loses no packet between the banks, and kills a writer so that its connections close.
