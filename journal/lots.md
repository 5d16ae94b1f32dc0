# A coordinator of lots

2027-01-10. Current.

## The problem

On fifteen shared machines, `robbed-two-sites` collapsed because a coordinator's leader ran out of its one goroutine: 11 µs a payment there, and 4.3 on a quiet machine,
where it was full at 220,000 a second ([where the time goes](where-the-time-goes.md)). Watching the second site's questions was 18% of that, and the guards against flipped bits a quarter.
A large cluster therefore needed many coordinators, and those cost more than the payments did. The aim was under 1 µs on that goroutine, and under 7 µs over all five replicas, which took 15.

## How it is measured

`BenchmarkPath` in `internal/coordinator` gives a leader and a follower every frame, entry and testimony of a steady load, and times decoding, the state machine and encoding.
Each payment has a stamp and a question. It empties the caches between batches. It leaves out Raft, TLS and the disk. `peak` has 170,000 a second, 2 shards and 10 validators, and `peers` has 25,000, 40 and 60.
Figures are ns a payment, on a 32-thread EPYC without IFMA.

| step | leader's goroutine: `peak` | `peers` | connections' goroutines | follower | runs |
|---|---|---|---|---|---|
| before (d390b959) | 3,191; 3,169 | 5,933; 6,163 | | 407; 409 | five shared cores |
| lots, one index, bitmaps (cfc08e86) | 1,437; 1,658; 1,643 | 2,979; 3,315; 4,635 | 429; 465; 453 | 380; 415; 422 | quiet machine |
| one index for a bucket's outcomes (8a5eff75) | 1,390; 1,374; 1,499 | 3,106; 2,968; 3,187 | 461; 455; 483 | 392; 385; 409 | quiet, in turn with the row above |
| a term for each peer in the leader's sum (454a88ec) | 1,600; 1,388 | 2,000; 2,028 | 554; 451 | 483; 431 | another quiet machine: 8 s and 64 s of load |
| fewer searches and calls (32017573) | 1,517; 1,232 | 1,888; 2,005 | 539; 444 | 424; 378 | in turn with the row above |
| all, with places (bc47f1d6) | **1,118; 1,146; 1,091** | **1,861; 1,835; 1,745** | 442; 439; 436 | 347; 349; 341 | quiet, in turn with the row below |
| before, again (d390b959) | 2,547; 2,911; 2,700 | 4,514; 4,974; 4,986 | | 376; 433; 393 | |

Places were not timed by themselves. Runs of 8 s on two quiet machines, before and after, differ by 0.3 to 0.4 µs, some of which is the machines.

Real processes ran `payday` at 170,000 a second on the quiet machine, with one coordinator and two shards, three times in turn. Figures are µs a payment. The host took 7.5 cores from the first run before, and at most 1.1 from the others.

| | before (a3b41ce9) | after the first two steps (75e9f776) | before (d390b959) | after all (bc47f1d6) |
|---|---|---|---|---|
| the leader's goroutine, with Raft and its sends, by a profile | 5.1 | 2.8 | 4.6, 5.1, 4.6 | **2.2, 2.7, 2.4** |
| the leader's process | 6.9, 6.4, 6.1 | 5.2, 5.1, 4.9 | 7.3, 7.2, 6.0 | **4.2, 4.9, 4.8** |
| the four followers | 7.1, 5.9, 5.1 | 5.4, 5.3, 5.0 | 8.6, 6.4, 5.3 | **4.3, 4.8, 4.9** |

The last two columns are a second set of runs, in which the host took 4.7 cores from one run before and 0.7 from one after. The other roles became cheaper between those commits too, which leaves more of the caches to all.

**Neither aim is met.** Of the leader's 2.4 µs, applying the log was 0.8, taking in payments, questions and votes 0.7, and starting batches 0.5. Its connections' goroutines took 0.55 for the lots. By that the goroutine is full at about 400,000 a second, but no run went above 170,000.
Of the followers' 5 µs after the first two steps, applying was 2.8, and the rest the disk, the network and the runtime.
What remains is spread thinly: each replica reads four lines at random for a payment, and the leader five more, mostly on small pages. A real cluster of 40 shards and 60 validators filled all 32 cores and did not finish, so that leader has no figure from real processes.

## The design

**A lot is one validator's frame.** The goroutine that reads its connection decodes it, makes a request for each payment, sums it, finds its shards and checks its stamps (`lot.go`). No pool of workers was added:
the frame is already on that goroutine and in its cache, a connection's frames keep their order, and a node on one thread gains no hand-over. The work goes by keys and owners that may change while the lot waits.
So the lot names the ones that it used, and the leader does the work again if they are no longer its own. The simulator calls the same function from the loop.

**A question is a mark.** The leader has one index (`pending.go`). A question that comes before its payment marks the tag's record, and the payment takes the mark with it. A frame of questions counts its marks, so
one whose payments have all come is dropped unread. Before, each question was looked up again half a second later, when all of it had left the cache.

**Votes are counted in words of 64 attempts** (`standing.go`). Decides and Resolves are drawn from those words. First attempts, retries and a predecessor's batches all go through the same code, and the log's bytes did not change.

**Confirmations are places.** From level 3 a validator numbers its frames, and the leader confirms a payment by its place in one, at under two bits where a reply took 33 bytes. Each payment has two, and most cross between sites.
The validator checks each set of places against the sum of its references, and turns them back into tags. So its index of waiters stays, and every other answer, and any repeat, still goes by the tag. To drop that index it would need a second way to find waiters.

**Peers.** Every call summed the counters of all shards and validators four times. It now replaces one peer's term in a sum, which is checked whole at each batch and tick.

**Guards.** Each word of standings is kept twice, as each attempt's standing was. A request has one sum for its name, checked at each use, and one for its hashes, checked as they are dealt. Those take one multiplication for 16 bytes.
A confirmed payment's hashes are no longer read once more as it leaves.

**A live bucket** has two lists of names in the order of arrival, and one index, in 512 parts that each grow by themselves. It had four tables, and a put wrote three lines at random. An outcome is still which list has the name.

## What was not built, and why

- **Dealing hashes on the connections' goroutines.** Dealing takes the leader about 120 ns, and copying dealt columns would take about 40. But windows start parts of lots, owners change while lots wait, and with 40 shards a lot has
  under two hashes for each. It would have needed a second way to make a batch.
- **One sum for a whole lot.** A lot that starts in pieces, or leaves one retry behind, would be summed whole each time.
- **A claim in the bucket at the Admit, in place of the map of admitted payments.** A prototype took a follower from 581 to 250 ns. It missed two payments with one tag in different buckets, which a restarted replica would not,
  and to find those it must search every bucket that has claims: ten, if providers choose different expiries. So the map stays, and that gap cannot open. The prototype also trusted its index when a complete bucket lacked a payment.
  Here that answer reads the tag's whole part, and checks it against its sum.

**A wrong guess:** that one index for a bucket would save a follower 150 ns by itself. It saved almost nothing, since growing the index cost what the shorter searches gained.
