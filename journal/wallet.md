# The wallet

2027-01-04 and 05, from 6591347 on. Current, as its later parts amend the earlier ones. Each part's heading says what it replaces. [The bank's service](bank-service.md) has since changed how the store is checked and written.

## A wallet that can serve a merchant

2027-01-04, at 6591347. Partly replaced by [a wallet that does not trust its files](#a-wallet-that-does-not-trust-its-files), on the mirror's records and on importing.

### The problem

The first wallet was one JSON file, rewritten at each change. With 100,000 coins it took 0.5 s to receive and 0.9 s to
pay. Holding a million in coins of 10, it could not pay 10,250. A copy that was one payment old showed 1,000,000, and
then 0. Its key was in the clear, and it did not compile for Windows. [The guide](../docs/wallet.md) says what it does now.

All timings here are from a 32-core machine that other work kept at a load of 30 to 100, so they are rough.

### The database

We timed a trial program for each candidate, once: a table of coins with an index by value, and synced commits of 20 random coins.

| | commit when empty, p50 | with a million coins, p50 / p99 | first build | program |
|---|---|---|---|---|
| SQLite (modernc.org/sqlite, with WAL) | 1.3 ms | 3.4 / 31 ms | 30 s | 9.9 MB |
| **bbolt** | 1.8 ms | 9.9 / 46 ms | 1.6 s | 3.5 MB |

SQLite was the faster, and would let two processes share a file. But `kestrel` holds the wallet's commands, so the
README's first command would compile it. And with a map of bytes, a mirror needs to know nothing of wallets. We chose
bbolt before taking these figures, and did not build the wallet on SQLite.

### The mirror

The mirror records the keys and values that each commit wrote, not events such as "coin received". Restoring is then a
replay with no rules of its own that could drift from the wallet's, and adding a mirror later is a dump of the map. It is
written first, so the same replay mends a crash between the two writes, an old copy, and a lost file. The mirror is a
bbolt file too. That costs a second sync, and saves writing a lock for each system and a rule for torn records.

A failed write may still have landed. So it makes a payment *pending*, never failed, and the store takes no more changes
until it is opened again.

### Requests

| how a receipt names its request | |
|---|---|
| A reference in the receipt | Whoever sees a receipt can show it for an order of their own. |
| A hash of the request in the payment's nonce | To check it, the payee needs the whole payment, with the payer's inputs and change. |
| **An address for each request** | The coin names the request, and any wallet can pay it. A merge needs a signature for each coin. |

### A wrong guess: that a B-tree's size would not matter

The first layout (e93f564) kept coins by id, with an index by value. With a million coins, each sale then wrote a leaf and
a branch page of its own in both. Its second run of the benchmark failed: to receive took 2.3 times as long as with few
coins, and to pay 2.6 times. Both tables are now in order of time, and the index only sorts coins into powers of two. A
payment no longer finds the best-fitting coin, which costs a little more change.

That also removed the one backward scan. bbolt's `Prev` returns nil at a page that the same transaction has emptied,
which would have hidden coins from the second of two merges in one commit.

Requests are still kept by address, which is random, so their cost does grow with a merchant's history. The benchmark's
million coins came without requests, and it makes 80,000.

### The benchmark

`go test -v -timeout 1h ./internal/lab/wallets -run '^$' -bench Merchant -wan NAME`. Twenty real processes; a passphrase and a
mirror, on the cluster's disk. Each spell is 20 s of 2,000 sales a second, in which the merchant also makes 20 payments a
second. The small merchant starts with ten coins, and merges, which leaves it a few hundred. Medians in ms, as receive / pay:

| layout | network | one call at a time: few coins | a million | selling: few coins | a million | a million, merging |
|---|---|---|---|---|---|---|
| first | none (10 s spells) | 16 / 24 | 18 / 27 | 23 / 42 | 28 / 49 | 36 / 59 |
| first | reference | 100 / 109 | 99 / 109 | 109 / 127 | **253 / 330** | 174 / 234 |
| present | none | 15 / 22 | 16 / 24 | 21 / 41 | 21 / 40 | 28 / 49 |
| present | reference | 106 / 122 | 106 / 121 | 106 / 121 | 112 / 131 | 123 / 150 |
| present | none | 16 / 26 | 15 / 24 | 22 / 41 | 22 / 41 | 38 / 67 |

Every spell kept up with the rate. The benchmark judges medians. At p99 the present layout was within 1.3 times when not
merging, but while it merged a million coins down at full speed, to receive took 1.2 to 2.3 times as long, and to pay 1.3 to 2.0.
Paying out a whole balance of 780,000 to 960,000 coins took 41 s with no delay between the sites, and 112 s on `reference`.

### Killing it

`go test -v -timeout 1h ./internal/lab/wallets -kills 5000`; CI does 100. Three owners in one store pay each other through a
real cluster, with merges in the background, in a process that gets SIGKILL at a random instant. Every receipt is shown
again in each life. After 25 kills the balances must add up to what was funded, and must be spendable.

| layout | kills | left a payment pending | files lost or put back | payments | merges | coins lost or counted twice |
|---|---|---|---|---|---|---|
| first | 5,000 | 3,821 | 489 | 41,272 | 600 | 0 |
| present | 5,000 | 3,760 | 513 | 52,190 | 609 | 0 |

The test catches the planted bug `wallet-sent-before-saved`. A killed process leaves its unsynced writes in the kernel,
so for power cuts we rely on bbolt's commit.

## A wallet that does not trust its files

2027-01-05, since b6a3db1. Current. It replaces what [the first wallet entry](#a-wallet-that-can-serve-a-merchant) says of the mirror's records and of importing.

### The problem

Only the seed was sealed. Outside trials wrote two rows into a store and took all its money without the passphrase. One flipped bit sent
change to nobody, or spread to the mirror. One bit in the mirror restored no coin, or 12 of 140 without a word. Our tests had only
killed processes and overwritten whole pages, and asked for no more than that some damage be noticed.

### Rows

A seal shows that we once wrote a row. It does not show that the row is the latest, or that a key without a row never had one. The wallet
depends on both: a receipt is taken only if its coin has no row, and a request is paid only if it has none. We weighed three ways, and built only the last.

| | finds a row that is removed or put back | cost |
|---|---|---|
| A Merkle tree of sealed pages, kept inside bbolt | at each read | A B-tree of our own, and several more pages written for each request. |
| A sealed digest of all the rows | only when the whole file is read | Misses a change made while the store is open. |
| **That digest, and a table in memory of each row's HMAC** | at opening, and at each read or write of a change | Opening reads the whole file, and each row takes about 50 bytes of memory. |

The digest is the XOR of the rows' HMACs, a published construction, and is never stored in the clear. A read outside a change checks only the seal, since the
table in memory describes the latest commit and not that read's snapshot. So each decision is made within a change, and listing the books checks the digest first.

### bbolt's own pages

bbolt trusts its file. A branch page that names itself overflows the stack, which Go cannot recover from, and a damaged list of free pages lets it write
over live ones. Its `Tx.Check` walks the same pages with the same trust. So we read its page format ourselves before opening a file, in about 100 lines.

If the newer of its two meta pages is damaged, bbolt goes back one commit in silence. That cannot be told from a power cut in that commit, which must open
without complaint. So each change is followed by an empty commit, and going back one loses nothing. With a mirror only the mirror needs it, and it runs beside the store's commit.
If a crash comes between the two, the next opening makes the empty commit.

### Salvage

Salvage tries every slot of every page as a row, free pages too, and keeps the newest copy that unseals. It needs no page's header, and works on a store or a mirror.
It then works out the spendable coins afresh from the coins and payments that it found.

Two wrong guesses. We first skipped a coin whose request was lost, since its key comes from the request; a test that wipes each page in turn lost 700 of 2,721
that way, so a coin's entry now makes its request again. And we kept records of up to 8,192 rows, so a mirror that was started late had all its rows in one: the reviewer
salvaged 10 of 2,010 after one bad bit. Records are now about 3 KiB.

That test then failed about one run in three, by the luck of the layout: both records of a payment lay in one page of the mirror, and its change was lost with them. A receipt
can be shown again, but nobody else knows the change. So the mirror now keeps a second copy of each payment, in other pages.

### The fuzzer

It changes, cuts, zeroes or misplaces bytes of a store or a mirror. Whatever then opens must show the same books and sign nothing new. After 18,600 inputs it found that we let
a branch's key be lower than its child's first, which bbolt's next write turns into a page listed twice. With that mended it ran 149,786 inputs in ten minutes and found nothing.

### Commands while the shop runs

bbolt lets one process have a file. Handing the lock back and forth would stop the shop for each payout, and for the reading of both files afterwards. So the
running program serves a Unix socket. Sending it the passphrase would give that to whoever could put a socket there, so both ends prove with TLS that they have a key from the seed.

### The benchmark

The same benchmark as before. The first three runs were on a machine that seven other jobs were using. Medians in ms, as receive / pay. Every spell kept up with 2,000 sales a second.

| run | coins | selling: few coins | many | many, merging | the benchmark's verdict |
|---|---|---|---|---|---|
| 8 shared cores at a load of 45 to 68, `reference`, 20 s spells | 1,000,000 | 156 / 126 | 169 / 145 | **487 / 781** | **Failed:** while merging, it may take twice as long. |
| 8 cores of its own, no delay, 8 s spells | 300,000 | 50 / 69 | 59 / 93 | 60 / 91 | Passed. |
| 8 cores of its own, no delay, 6 s spells | 1,000,000 | 47 / 64 | 51 / 68 | 68 / 107 | Within every limit on time. Our turn on those cores ended during the last payout, which is not judged. |
| three separate 8-core machines, `reference`, 20 s spells, at 6cd69ac | 1,000,000 | 118 to 119 / 104 | 116 to 118 / 100 to 103 | 119 to 123 / 107 to 114 | Passed on all three. |

The failed run's cores were shared with about twice as many busy threads as the machine has cores, and the two merchants are timed minutes apart.
