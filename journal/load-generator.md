# The load generator and the funded start

2027-01-04, from b8ab49e to 5e7a538. Current.

Every figure in this project comes through `kestrel-lab bench`, so it must not flatter the cluster, slow it down, or
take it at its word. It also has to share one machine with five sites at 170,000 payments a second, and spend from 800
million coins that it cannot hold. All measurements here are single runs on a shared 32-core AMD EPYC.

## Keys and signatures

Funding needs 40 million public keys on every host that keeps a shard, because only a coin's hash says which shard
holds it. The generator needs a key for each wallet that it first touches, and a signature for each payment.

| `go test -bench . ./internal/lab/fund` | RFC 8032, from a seed | in arithmetic progression |
|---|---|---|
| a public key | 14.3 µs | 0.53 µs |
| a signature | 15.2 µs | 1.5 µs |

The first column would be 570 core-seconds for the keys, and up to five cores at the payday peak. So holder *n*'s secret
is `first + n*step`, each public key is the last plus one point, and 256 share an inversion. Nonces are made the same
way. Such signatures give the keys away, which costs nothing where the seed is public anyway. They pass the standard
library's `ed25519.Verify`, no two shared a nonce ([they now do](cheaper-lab.md)), and a validator does the same work for them as for any other. The
price is that these keys cannot be put in a `wallet`, which wants a seed.

`kestrel-lab fund` wrote one shard of 100 million coins, out of 800 million, in 2 min 8 s on four cores that were
shared with other work. It took 309 core-seconds, 3.6 GB of memory and 3.0 GiB of disk. With `--local`, each coin is
hashed once for all five replicas; 50 million took 18 s. A replica that nobody funded has no founding marker, so it
cannot found an empty shard.

## Which coins a run may spend

Runs follow one another on one funded cluster, and several generators run at once. Spending a coin that another has
spent would be reported as a wrong answer. Considered:

- A slice for each generator, given on the command line. Someone has to remember which are used.
- Spending in order, and finding the first untouched coin by binary search. Payments given up under overload leave
  holes, which mislead the search.
- Claiming. The genesis coins are cut into up to 3,584 lots, and a run claims a lot by spending its first coin. The
  cluster exists to let just one payment do that. This was built: it needs no flag, and no state outside the cluster.

When too few lots are left, or the cluster started empty, the generator mints through the issuer's wallet.

## A bounded ledger that never runs dry

Untouched coins are derived when needed, and drawn at a pace that makes them last twice the run. Otherwise the generator
spends what it has been paid, from a pool of at most 20 seconds of traffic; beyond that it forgets coins, which stay
unspent. With few coins it is a closed economy, and that needs a choice which the retail mix leaves open. A purchase takes
1.32 coins from a wallet and returns one, so if merchants were the only payees, wallets would empty. So 32% of
purchases pay another wallet. Merchants sweep at 10 to 500 coins, by popularity.

Against a stand-in that confirms everything, with 200,000 coins at 5,000 a second on a fake clock:

| change in the number of coins | after 6 minutes | after an hour |
|---|---|---|
| `retail` | +19,525 | +21,526 |
| `payday` | +27,196 | +29,689 |
| `pairs` | 0 | 0 |

The rise is the merchants' tills filling, once. No payment lacked a coin. At full size the tills hold about two
million coins, and take some minutes to fill.

Against the same stand-in in real time, at 170,000 a second with 800 million coins, the generator without the client
took 0.9 cores for `retail` and 1.1 for `pairs`. It allocated about 550 bytes a payment, most of it the payment itself.

With the client and the link shaper, which share its process, it took 2.4 cores while offering 170,000 a second to a
cluster that could not keep up. That is the CPU of the load and of the drain after it, over the length of the load.

## When the machine is starved

At a load average of 120 to 260, three runs at 170,000 a second and one at 250,000 fell to next to nothing being
confirmed, and the generator up to 21 s late. No answer was wrong. The first guess was that the generator's garbage
collector stalled the shaper, and so every link. A watchdog in the process was never more than 141 ms late in such a
run, so that is at most part of it. The likelier cause is that the kernel gives a lane, or a leader's one loop, no more
than any other of some hundred runnable threads: the nodes' logs showed 13 needless elections in 12 s. A run whose
`late_p99_ms` is more than a few milliseconds says more about the machine than about Kestrel.

## How the figures are counted

- A wait runs from when the payment was due, so the generator's own lateness is in it. That is also reported apart.
- A payment that is given up, or that comes due when `--max-in-flight` is reached, waits for ever. That is printed as
  1,000,000,000 ms: JSON has no infinity, and `null` is less than 300 in `jq`.
- `confirmed_per_s` counts confirmations that arrive during the load or in the second after it. A backlog that drains
  later is not throughput.
- A set of rivals is one payment, with the winner's wait. `rivals` has the waits of all ten.
- Quantiles are rounded up, by under 1%.
- The ledger expects every answer, looks up a sample of coins at the end, and redoes the audit's sum. It compares the
  change in minted and redeemed with its own books, and on a local cluster the change in the number of coins too.
