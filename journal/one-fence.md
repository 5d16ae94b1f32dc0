# One fence for every store

2027-01-10, from 1952eb96. **A design. None of it is built,** and its times are sums, not measurements. It would replace [marks](wallet-marks.md).

## The problem

An old copy of a store, or a twin that runs beside it, can pay a key or accept a receipt again ([1000](bugs/1000-machine-is-put-back.md), [1764](bugs/1764-running-old-copy-repeats-calls.md), [2000](bugs/2000-unsent-mark-hides-another.md), [846](bugs/846-mirror-returns.md)).
[A log in PostgreSQL](log-in-postgresql.md) excludes a second writer, but a database that is put back is an old copy too. Marks only detect a copy: two copies can leave the same mark, and each is told that it arrived.
They are also most of a sale's wait, which is 1.0 s under load and 2.4 to 2.8 s in a quiet store, where the cluster takes 0.15. The target is 500 ms at the median, and 1 s at p99.

A copy from just before a change has the same bytes as a store that crashed then. So any cure must write to the cluster between saving a change and acting on it, and only one copy's write may succeed.

## Why not a coin

The first proposal was a *turn coin*, which each batch of changes spends with a random nonce. It does exclude, and needs no new level. But:

1. **A coin has a value.** A new store has no money, a bank's books would carry a unit that is nobody's, and two copies of an empty store would each make a first coin.
2. **Its next id is known only to the winner.** If that copy is lost, the one that is accepted in its place must begin a second chain. If the lost one returns, both go on: that is bug 846 again.
3. **Turns cannot overlap,** since each spends the last one's output. A change waits for half a turn and then its own, 225 ms, at each of two banks. A sale would take about 750 ms.
4. Each turn needs a coordinator and up to two shards, and leaves an outcome for ever.

Coins with no value and with ids that can be guessed would mend the first two, but need a level, as the design below does, and keep the last two.

## The design

From level 3, a shard keeps a *turn* for each store: a number and a tag of 16 bytes, under the hash of a public key that follows from the recovery phrase and the partition. It holds no amount and no name. It has one operation, which is one entry in that shard's log:

> `Advance(key, from, to)`, signed by the key. If the present turn is one of `from`, it becomes `to`. Either way the answer is the present turn. A key that has none is at turn 0.

The store saves `to` in the same commit as the changes that it covers. Its number is the last one's plus one, and its tag is the hash of the last tag, the commit's contents and fresh random bytes.
`from` lists the last turn that the store has saved as won, and those that it has saved since. So turns overlap, and one that is lost, repeated or overtaken does no harm. A turn is *won* once an answer names it, or a later one of the store's.
At most 32 are open. Commits beyond that share the next, and at most one turn begins in 20 ms.

### Invariants

1. **Save, win, act.** A payment is first sent, and a sale, a revocation or "this was never paid" is reported, only after a turn has been won that was saved with it or later.
2. **Won turns form one chain,** and whoever wins one has every change that the earlier ones covered. For `from` holds only tags that were saved in this copy's own history, each with all that came before it.
3. **A process wins a turn of its own before it acts.** So two copies of one commit cannot both go on, whatever they inherited.
4. **A turn that the store never saved means that another copy has gone further.** The store becomes stale, as it does today. What it saved after its last won turn was never acted on by this process. A copy may have acted on it, so those payments are only asked about, and those sales are doubtful.
5. **Only `accept` takes a turn from another copy.** It reads the present turn, and advances from that. The other copy loses its next turn, and is stale before it has acted again.

By 1 and 2, any copy that may act has a row for each key and receipt that any copy has acted on, unless it was accepted. An accepted store doubts what it may have lost, by today's rules.

The fence sits in `kv`'s group commit, above the mirror or the database, and so is the same for both. An update says whether it needs a turn. Making a request, and recording an outcome, need none.
The database's writer and lease stay. They make a failover exact, where the fence alone would leave the loser stale.

A caller's token is checked against a store that has won a turn. An idle twin can still show old balances until its next change, so a service also takes a turn every five seconds.
One site's word is enough for a turn that is won, since a lying validator does harm only if there is a twin too. A turn that is lost makes a bank stale, so that needs two sites.

### A sale

| step | ms, on the `reference` network |
|---|---|
| `MakeRequest`: a commit | 10 |
| `Pay`: a commit, and its turn, which is one round of one shard | 100 |
| the payment, with the second site asked beside the first and not after it; a commit | 200 |
| the receipt's journey | 40 |
| `Receive`: a commit, and then its turn beside the look-up of the coin; a commit | 120 |
| | **470** |

So that the turn can run beside the look-up, the first commit must already decide the sale: "this coin pays this request under this key, if it exists". A copy that holds that row can only reach the same verdict, and shows it as a repeat, or as doubtful if there was no key.
A receipt that proves false removes the row. Without this the sale takes 570 ms. The 90 ms for a shard's round is a guess from the cluster's 150, and must be measured first.

If that misses, the payer's turn can go too. A payment that spends its owner's oldest coin conflicts with any copy's next payment for that owner, if all copies keep that rule. It is left out because it needs further rules for an owner's second payment, and for a twin that has lost and does not know.

### Costs

- A busy store adds at most 50 entries a second to one shard, whatever its rate. A merchant with a store of its own adds one for each sale, where today it sends four rejected payments. None leaves an outcome.
- A shard keeps about 64 bytes for each store, for ever. A provider's turns count against its rate limit, and new keys against its allowance of extra outputs.
- **Shards gain a second kind of state,** which checkpoints, digests, moves of parts, backups and restores must all carry. That is most of the work, and the main risk.
- A payment needs the cluster twice in a row. A failover of 1.2 s can strike each, though seldom both.

### While the turn's shard is away

The store saves payments, sends no new one, reports no sale, and says to try again. It goes on finishing the payments whose turns were won, and answers reads. So one shard without a majority stops all of a few stores, where today it stops a share of every store's coins.
A shard has five replicas, so that takes three lost sites. A bank's partitions have different keys, and so stop in part. Two of three turns on different shards would ride this out, but three copies can split them, and the rules for that are those of a consensus protocol.

### After a restore of the cluster

A restore brings back old turns, and flags each until its next advance. A store that finds a flagged turn with a number below its own advances from it, and goes on.
An old copy from within the lost span could do so first. It would then repeat what the restore has kept of that span, and the latest copy would be stale.
So a store's claims carry its last won turn, signed, and the restore keeps the highest. What is left needs a restore, a provider that sent no claims, and an old copy, all at once. A turn that the backup never had is flagged as well, by the cluster's having been restored after the store's last won turn.

### Released stores

1. Opening one on a cluster of level 3 looks for marks a last time, since only they can show that it is already old.
2. It saves its first turn with a new format, which released programs refuse, and advances from 0. Any other copy that is converted later loses that, and is stale.
3. It leaves two last marks, so that a copy under a released program goes stale as it does today. That holds for 35 days at most, and only for a copy that looks.

A stale store converts when it is accepted. A store with no mirror stays unfenced, as a trial. Two stores of one phrase become rivals, as they are today.

## What it deletes

`wallet/{fence,looks,salemark,slowmarks,uptime}.go`, and `kv/{seen,heirs,current}.go` with the cache directory and its notes: about 1,300 lines. Half of `marks.go` stays for the conversion.
**They can go only if the new wallet refuses to pay below level 3,** so that banks upgrade after the cluster is finalised. Otherwise both fences must be kept until no such cluster is left. **We have decided on the refusal,** since a released wallet keeps working meanwhile. The changelog will give that step.

## What it does not mend

- A fence shows that history is lost, and does not bring it back. Change that only the lost copy knew is still lost.
- After `accept`, a forgotten key pays again if its caller dates it afresh ([1011](bugs/1011-key-dated-afresh.md)). Only a log that is not lost prevents that.
- Two copies of one running machine, with the same random bytes and the same calls, make the same turns. They send the same payments, but each reports the sale.
- Reads with no cluster show whatever the copy has.

## A second reader's attack

2027-01-10. By argument alone. The core holds: with honest answers and no restore, we found no two copies that both win. Histories 1 to 5 need a change to the design. T4 is turn 4, and so on.

1. **One stolen validator, and no twin, makes a bank stale.** It answers `Advance` to T5 with "won", and drops it. The store now sends `from` = {T5}. Honest sites answer T4, which is not in `from` and never will be, so the store stops. An old copy at T4 can win, and pay T5's keys again.
   Keep in `from` everything since the last turn that *two* sites have named. To act on one site's word still breaks invariant 1, for as long as the second takes. The payment waits for two sites anyway, so ask two at once.
2. **A repeat moves the turn back.** T5 and T6 are saved, and T6 wins. T5's answer was lost, so it is sent again with `from` as defined: "those that it has saved since", which has T6. The turn is now T5, and a copy from before T6 wins.
   The shard must demand that the number rises.
3. **A replay undoes the rule for restores.** The store is at T9, and a restore brings back T3, flagged. The signed `Advance({T3}, T4)` arrives again, from a validator that kept it or a copy that repeats it. That clears the flag. The latest store is then stale, and a copy at T4 wins.
   Sign the network, an expiry and the count of restores. Only an advance that names the present count may clear a flag.
4. **`accept` cannot displace a busy twin.** It reads the turn, commits and advances, which takes over 100 ms, while the twin advances every 20. It loses each time. It needs an advance that holds from any turn, is good once, and takes the number after the *shard's*.
   With its own next number, a copy that is accepted at T5 over T900 would lose to the deposed one in a restore, which keeps the highest. Its doubts must reach to the moment when it wins, and not to its commit.
5. **A receipt's first commit does not decide the sale.** Anybody who can post a receipt for a coin that does not exist binds the request until the look-up ends. The true receipt, arriving then, is a second payment, and so a refund that is owed.
   And "if it exists" depends on the time. A receipt is shown before its payment settles, the turn is won, the coin is absent, the till is told "false", and the row's removal needs no turn. A copy that holds the row wins later, finds the coin, and calls that key sold.
   A second receipt must wait for the first's verdict, and an inherited row must be doubtful, and never a repeat. Each false receipt also costs two commits and a turn.
6. **Invariant 5 says too much.** A deposed copy may hold won turns on which it has not acted. Paused there, it sends those payments and reports those sales after `accept`. That is safe only because the accepted store doubts every earlier key and receipt, so a test must pause it just there.
7. **"Act" must mean that bytes leave the store by any way:** a payment that goes to a device for signing, an issuer's order, a reservation's token, and `Claims`. A store that lost its turn holds a second payment for a key, and must not claim it in a restore.
   A request needs no turn, so a store that is put back can forget one that it has handed out, win, and make that reference again with another amount. It is never told.

**The sum misses.** [Measured](where-the-time-goes.md), the wires to a leader and its majority take 85 ms, and its witness 20 more. So a turn takes 105 ms before any queue, where the sum has 90, and a store's turn is at one leader, however far.

| | ms |
|---|---|
| the sum above | 470 |
| two turns at 105 | + 30 |
| under load, each of those commits waits half of the 20 ms for its turn, and then for the commit that saves it | + 40 |
| under load, each of five commits waits for half of the one before | + 25 |
| | **565** |

That has the database's standby in the same data centre. With it at another site, each of seven commits takes a round trip more. So the payer's turn, or one of the commits, must go from the start. A quiet store may just meet the target.
