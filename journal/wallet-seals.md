# A wallet that does not trust its files

2027-01-05, since b6a3db1. Current. It replaces what [the first wallet entry](wallet.md) says of the mirror's records and of importing.

## The problem

Only the seed was sealed. Outside trials wrote two rows into a store and took all its money without the passphrase. One flipped bit sent
change to nobody, or spread to the mirror. One bit in the mirror restored no coin, or 12 of 140 without a word. Our tests had only
killed processes and overwritten whole pages, and asked for no more than that some damage be noticed.

## Rows

A seal shows that we once wrote a row. It does not show that the row is the latest, or that a key without a row never had one. The wallet
depends on both: a receipt is taken only if its coin has no row, and a request is paid only if it has none. We weighed three ways, and built only the last.

| | finds a row that is removed or put back | cost |
|---|---|---|
| A Merkle tree of sealed pages, kept inside bbolt | at each read | A B-tree of our own, and several more pages written for each request. |
| A sealed digest of all the rows | only when the whole file is read | Misses a change made while the store is open. |
| **That digest, and a table in memory of each row's HMAC** | at opening, and at each read or write of a change | Opening reads the whole file, and each row takes about 50 bytes of memory. |

The digest is the XOR of the rows' HMACs, a published construction, and is never stored in the clear. A read outside a change checks only the seal, since the
table in memory describes the latest commit and not that read's snapshot. So each decision is made within a change, and listing the books checks the digest first.

## bbolt's own pages

bbolt trusts its file. A branch page that names itself overflows the stack, which Go cannot recover from, and a damaged list of free pages lets it write
over live ones. Its `Tx.Check` walks the same pages with the same trust. So we read its page format ourselves before opening a file, in about 100 lines.

If the newer of its two meta pages is damaged, bbolt goes back one commit in silence. That cannot be told from a power cut in that commit, which must open
without complaint. So each change is followed by an empty commit, and going back one loses nothing. With a mirror only the mirror needs it, and it runs beside the store's commit.

## Salvage

Salvage tries every slot of every page as a row, free pages too, and keeps the newest copy that unseals. It needs no page's header, and works on a store or a mirror.
It then works out the spendable coins afresh from the coins and payments that it found.

Two wrong guesses. We first skipped a coin whose request was lost, since its key comes from the request; a test that wipes each page in turn lost 700 of 2,721
that way, so a coin's entry now makes its request again. And we kept records of up to 8,192 rows, so a mirror that was started late had all its rows in one: the reviewer
salvaged 10 of 2,010 after one bad bit. Records are now about 3 KiB.

That test then failed about one run in three, by the luck of the layout: both records of a payment lay in one page of the mirror, and its change was lost with them. A receipt
can be shown again, but nobody else knows the change. So the mirror now keeps a second copy of each payment, in other pages.

## The fuzzer

It changes, cuts, zeroes or misplaces bytes of a store or a mirror. Whatever then opens must show the same books and sign nothing new. After 18,600 inputs it found that we let
a branch's key be lower than its child's first, which bbolt's next write turns into a page listed twice. With that mended it ran 149,786 inputs in ten minutes and found nothing.

## Commands while the shop runs

bbolt lets one process have a file. Handing the lock back and forth would stop the shop for each payout, and for the reading of both files afterwards. So the
running program serves a Unix socket. Sending it the passphrase would give that to whoever could put a socket there, so both ends prove with TLS that they have a key from the seed.

## The benchmark

The same benchmark as before. The first three runs were on a machine that seven other jobs were using. Medians in ms, as receive / pay. Every spell kept up with 2,000 sales a second.

| run | coins | selling: few coins | many | many, merging | the benchmark's verdict |
|---|---|---|---|---|---|
| 8 shared cores at a load of 45 to 68, `reference`, 20 s spells | 1,000,000 | 156 / 126 | 169 / 145 | **487 / 781** | **Failed:** while merging, it may take twice as long. |
| 8 cores of its own, no delay, 8 s spells | 300,000 | 50 / 69 | 59 / 93 | 60 / 91 | Passed. |
| 8 cores of its own, no delay, 6 s spells | 1,000,000 | 47 / 64 | 51 / 68 | 68 / 107 | Within every limit on time. Our turn on those cores ended during the last payout, which is not judged. |
| three separate 8-core machines, `reference`, 20 s spells, at 6cd69ac | 1,000,000 | 118 to 119 / 104 | 116 to 118 / 100 to 103 | 119 to 123 / 107 to 114 | Passed on all three. |

The failed run's cores were shared with about twice as many busy threads as the machine has cores, and the two merchants are timed minutes apart.
