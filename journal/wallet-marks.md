# Marks: how a wallet learns that its whole machine has gone back

**Replaced by [turns](one-fence.md).** Marks are now used only to convert a store of an earlier release.

2027-01-09. Current, as changed by [the last section](#a-mark-for-every-change).

**Problem.** A store, its mirror and its note agree with each other when they are put back together. On a real cluster such a wallet paid a key again, took a receipt again, and
honoured a revoked token ([1000](bugs/1000-machine-is-put-back.md), [1001](bugs/1001-revoked-token-returns.md)). Only the cluster can know better, and it remembers two things: unspent coins, and outcomes.

**A bound on any cure.** A sale changes nothing at the cluster. A copy from just before a sale is the same, bit for bit, as a store that crashed then.
So to catch every copy, a store must write to the cluster between any two sales that follow one another, or else doubt its sales after every crash.

## The sums

These are worked out, not measured. The 40 million wallets are owners in stores. A store needs a provider's credential, so we assume at most one for each of the 300,000 merchants, and some hundreds at banks.
At 100,000 payments a second, each such merchant sells once in three seconds. An outcome takes 17 bytes, and may take 36.

| option | more payments a second | why not |
|---|---|---|
| Spend each coin before reporting its sale. | 100,000 | It doubles the load. A restore from the phrase could no longer get coins back from their receipts. |
| Put the owner's oldest coin in every payment, and ask about it on opening. | 0 | It shows no sale or revocation, and nothing to a copy that had no coin. |
| A rejected payment for each key and receipt. | 200,000 | It triples the load, though it alone would mend [1011](bugs/1011-key-dated-afresh.md). |
| A numbered, rejected payment for each batch of changes. | 100,000 | A merchant's batch is one sale, so this too doubles the load. |
| **The same, but 16 at will and then one in 30 s for each store.** | **at most 10,000** | It misses a busy store's last 30 s, if that is all that is lost. |

Only the last was built. It adds at most a tenth to the history: 15 GB a day at each site, or 18.7 bytes for each real payment. A bank's store of a million owners sends 2,880 marks a day, like any other.
A mark and its look cost about 15 units of a provider's limit, which is half a unit a second for each busy store. The merchant's own questions cost two thirds of a unit.

The count of 16 begins afresh in each process, so a merchant that runs a command for each sale sends a mark for each. If all did, or if each of the 40 million had a store and a credential, the load would double. They should run the service.

## The design

A mark's expiry must be near the present, so it cannot have a fixed place. Its expiry is on a grid of half a window, and marks are numbered from 0 at each point.
A copy therefore asks about the next number at its own point, and about 0 at each later one. That is 576 questions for each idle day, at 5 units and two sites.
With one number for all time, a mark that expired unsent, or that a restore lost, would have hidden every later one.

- **A call does not fail for want of a mark.** The mark may need a shard that is away, and a sale is saved by then. It waits 5 s, and the mark stays owed.
- **The first look must succeed,** since no answer is not "no mark". But payers count on saving a payment in an outage. So that is saved, and is never sent if the look then shows an old copy. Otherwise `accept` would have sent it.
- **A look catches up with all the marks,** so an accepted copy goes on from there, and makes the other stale.
- **A pruned or lost outcome counts as no mark.** Counting it as one would make every idle wallet stale after a retention period, and every wallet stale after a restore. This does take an absence for a fact.
- **A revocation has a mark that names its token.** Dropping every token from an old copy would have shut the bank's own programs out.
- **A store with no mirror sends none.** It is for trials, and is documented to pay twice.

## Cost

- A quiet store's call waits for a look, a commit, the mark and two sites' word on it. A new process may also ask about its last mark. In one run on a busy machine with no added latency, `wallet pay` went from 0.42 to 0.47 s, and `wallet receive` from 0.19 to 0.40 s.
  Across real sites, expect three or four more rounds of 40 to 200 ms. In a busy store, only a call or two in each 30 s wait.
- After an idle month the first look takes 90 s at a limit of 1,000 a second. It saves its progress, and stops at 35 days.
- A store that has just been opened needs two sites, even with `--one-site-up-to`, and whichever coordinators its questions fall to. With one of two coordinators lacking a majority, 7 of 8 runs of `wallet receive` failed, and none had before.
  A service that has already looked goes on selling. The dry run of a new list also needs the cluster now.
- Marks show as rejected payments in the operator's metrics.
- The new row moved the store's pages, and a test of salvage then showed [an older loss](bugs/1015-one-page-loses-change.md).
- The store has one new row. No node changes, and no level is needed.

## A mark for every change

The 30 s between a busy store's marks were a known way to sell twice, so we went on to the fourth option above. Marks also became [twins](bugs/1420-fresh-wallet-needs-every-coordinator.md), and a store that has lost history sends them even with no mirror.

We ran `BenchmarkService` twice for each design, at 300 payments a second over the reference network, with everything on three cores of a busy host. These are of the 4,500 or so payments that needed no other's change.

| design | median | as two sites vanish: p99 | most | over 2 s |
|---|---|---|---|---|
| 16 marks, and then one in 30 s | 0.43, 0.42 s | 1.4, 1.6 s | 5.4, 5.4 s | 14, 14 |
| Every payment waits for its mark, and is then sent (commit 9f54a700). | 0.87, 0.87 s | 2.0, 2.2 s | 3.0, 2.3 s | 25, 140 |
| **A busy store sends a payment beside its mark, and reports it after both.** | 0.60, 0.67 s | 1.6, 1.3 s | 1.8, 1.4 s | 0, 0 |

The second is the safest, but breaks the promise of two seconds. The third leaves a fraction of a second in which a payment has left and its mark has not. Sales always wait.
In one of its two runs with no fault, 34 payments took up to 2.1 s.

- **Cost.** A busy store sends a few marks a second, whatever its rate. A merchant with a store of its own sends one for each sale. If all 300,000 did, the cluster would carry three times its payments and its history. Owners in a bank's store add almost nothing.
- **One site's word** serves for a mark, but for 16 at will and then one in 30 s. Asking two would nearly double a busy store's wait.
- **While marks fail,** calls stop waiting for them, and `Maintain` tries each second. Refusing the sale instead would let any one shard stop every sale.

We have since accepted that cost: [a sale now fails for want of a mark](bugs/1000-machine-is-put-back.md#a-third-fix).
A quiet store now sends [two marks](bugs/2000-unsent-mark-hides-another.md) for a change, which doubles the marks of a merchant that sells less often than once in five seconds.
