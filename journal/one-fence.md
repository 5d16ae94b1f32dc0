# One fence for every store

2027-01-10, from 1952eb96. Built. It replaces [marks](wallet-marks.md). The first design, which the attack below quotes, is in this file at a3b41ce9.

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

## Where turns are kept

| place | verdict |
|---|---|
| a write-once outcome for each turn | No. Two copies that send one payment get one outcome, and two that send different payments conflict only through a coin. |
| a worthless hash in the set of coins | No, though checkpoints and moves would carry it for nothing. A shard cannot mask a value, so it would have to take the hash from a validator, with no stamp, and a stolen one could then make money. Audits and restores count hashes, and a set cannot be asked "what is this store's turn". |
| a table at a coordinator | It would need no moves. But every payment of its site passes through that leader, and its state machine was being rewritten. |
| **a table beside each range of a shard** | Chosen. It is one line in the checkpoint, which digests and backups follow, a field in the last round of a move, and a list in the restore. |

## The design

From level 3, a shard keeps a *turn* for each store: an epoch, a number and a random tag. Its key follows from the recovery phrase and the network. There is one operation, signed by that key, and [package `turn`](../internal/provider/turn/turn.go) has the whole rule:

> `Advance(from, to)`. The turn becomes `to` if that is later, and either the turn is `from`, or `to` has a later epoch. The answer is *won* if the turn is then `to`.

A store saves its changes, saves its next turn, wins that, and only then acts. It has one turn open at most, and the calls that come meanwhile share the next. Sending the last advance again is a *look*, which changes nothing.
A process that has just begun looks first, and then wins a turn of its own, so two copies of one commit cannot both go on.

The turn is an ordinary row, in an ordinary commit. Commits are in order, in a mirror and in a database, so `kv` needed no change, and the fence is the same for both.
Putting the row into the commit of the changes themselves would save one commit, but only in a quiet store, since a busy one's changes wait for the turn before anyway.

### What the attack changed

1. **A lying validator.** Two sites are asked at once, and must agree. The answer leaves out the number and the tag, so they agree even while a twin is busy. The shard's leader checks the signature.
2. **A repeat moves the turn back.** A turn only rises. Turns no longer overlap, so `from` is one turn and not a list.
3. **A replay after a restore.** A restored turn names its restore, and yields only to an advance that names it too. That one may skip the gap, if its `from` is later. Nothing signed before the restore can, so advances need no expiry. A store's claims carry its last turn. A copy that has lost never asks for that turn again.
4. **`accept` and a busy twin.** An accepted copy begins the epoch after the one that beat it, which needs no `from`. That is good once, and outranks any number. It doubts all up to when it wins, and never sends a payment that it saved before then.
5. **A receipt's first commit.** We dropped that. The coin is looked up first, and the turn follows.
6. **A pause between winning and acting** is safe by the doubts of 4. `TestACopyThatIsPausedBetweenWinningAndActingRepeatsNothing` pauses there.
7. **Every way out.** A device is asked to sign, a key's order is handed out, and a list is given up, only after a turn. A token needs a payment. Claims needed no change: a restore redoes a pending payment only if something proves that it was confirmed.
   A request still waits for no turn, since it has no cluster in Go or in the command. A service takes one within 200 ms. A forgotten request pays nothing twice: its coin is refused until it is made again, or is owed back.

Marks also told an old copy which callers were revoked, which the first design forgot. A turn now carries a Bloom filter of revoked tokens, of 32 bytes, and a copy that loses revokes whoever is in it.

### Costs

- A store takes at most one turn for each round trip to its shard, about ten a second. Each is two questions, and a signature for the leader to check. None leaves an outcome.
- A shard keeps 104 bytes for each store, for ever, and at most 65,536.
- Every payment needs the cluster twice in a row, and one more shard. While that has no majority, the store sends and sells nothing. We fence even a payment with no key, since an old copy's merge would otherwise take coins from the latest.
- `accept` used to date its doubts at once. Now they reach to the next call of the cluster, so the command makes one.

### Released stores

Until its first turn, a store looks for marks as before. It then leaves two last marks, and saves that turn with a first row that every earlier release refuses.
We first had the wallet refuse to pay below level 3. But the issuer's commands are in the same program as the nodes, so an operator could not have minted while an upgrade could still be rolled back, nor after restoring an old backup.
The conversion already looks and leaves two marks in one round, so **below level 3 that round stands in for the turn.** It is slower than 1952eb96. The hurried marks, the owed ones, and all their timing are deleted.
A new store cannot know at which level its copies have run, so it too begins with marks, once.

The notes in the cache directory and beside the mirror stay, though the first design deleted them. They show an old copy with no cluster at hand, guard a store until it is converted, and name the mirror that still has the lost history.

## Measured

`kestrel-lab bank` on the `reference` network, for 20 to 25 s, with the cluster, both banks and their databases all on three cores of a crowded machine. One run each, so these are rough. No run lost or repeated a sale.

| | sales a second | p50, ms | p99, ms |
|---|---|---|---|
| marks, at e84ae5ce | 1 | 1,166 | 2,063 |
| turns, at b499a71a | 1 | 748 | 1,395 |
| turns and [delivery's later changes](delivery.md), at 5f3ce164 | 1 | 581 | 1,398 |
| marks, at e84ae5ce | 50 | 1,449 | 2,542 |
| turns, at b499a71a | 50 | 1,160 | 1,586 |

**The target of 500 ms is missed.** We did not split the wait. By sums, a sale has two turns of about 105 ms, and under load each also waits for half of the one before. Turns that overlap would save that half, and a turn beside the look-up of the coin would save one.

Two guesses were wrong. A look before a payment with no key cut what a wallet gets done in lives of 200 ms from over 360 payments to between 96 and 160, and failed the test of kills, so such a payment is saved at once. And a first turn that needed both of its marks' coordinators broke the promise that a sale needs no one coordinator.

## What it does not mend

- A fence shows that history is lost, and does not bring it back. Change that only the lost copy knew is still lost.
- After `accept`, a forgotten key pays again if its caller dates it afresh ([1011](bugs/1011-key-dated-afresh.md)). Only a log that is not lost prevents that.
- Reads with no cluster show whatever the copy has.
- [4801](bugs/4801-limits-of-turns.md) has the rest.

## A second reader's attack on the first design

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
