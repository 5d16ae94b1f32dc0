# Testifying on an entry once it is saved

2027-01-10, from 9d72c348. Current, for shards, from level 3. It amends [two witnesses](two-witnesses.md).

**Problem.** A witness applied an entry only once it knew of the commit, so a shard's leader waited 20 ms more for every payment and look-up, [on machines](where-the-time-goes.md) as on one.

**Result.** That wait is now 0.1 ms, and the typical payment takes 20 ms less with spread leaders, and 10 to 16 less with gathered ones. Any cost in CPU is below what the runs can tell.

## The rule

A follower applies an entry *ahead* once it has saved and acknowledged it. The leader is unchanged: it applies what is committed, and acts once a testimony agrees.

| invariant | where | planted bugs, `ahead-` |
|---|---|---|
| A testimony on an entry that is ahead names the entry's term, and only that term's leader hears it. | `witness/ahead.go`, `server.go` | `testimony-names-no-term`, `testimony-of-another-term-counts` |
| If another position is committed in its place, all that is ahead is undone first. | `replica/ahead.go` | `entry-passes-for-its-replacement` |
| No checkpoint is taken while anything is ahead. A digest that is taken ahead is kept back until its check is committed. | `replica/ahead.go` | `state-is-saved` |
| Moves, audits' markers, a rise of the level and refused entries wait for their commit. | `shard/ahead.go` | `of-a-move`, `of-a-marker` |
| A view is the same ahead as not. Nothing goes ahead until its cut is settled, and an undo is left out of it like any swap. | `shard/ahead.go` | `of-an-unsettled-cut`, `undo-spoils-the-view` |
| An undo puts back the set, the batches, the horizons, the reservations, the turns and the record. | `shard/ahead.go` | `undo-keeps-a-turn` |
| An undo that leaves another digest of the set, or meets a changed hash, condemns the replica. | `shard/ahead.go` | `undo-trusts-its-hashes` |

Without the term, two followers' late testimonies on a replaced entry could outvote a sound leader, or bear out its successor's entry by chance.

## Options

| option | why it was or was not taken |
|---|---|
| Load the checkpoint again, as the prototype did. | That takes tens of seconds with 400 million coins, just when a leader has been lost. |
| Work out the results without changing the state. | Nothing could leak. But it is a second copy of the rules for voting, and searches for each hash twice. Reasoned, not built. |
| Take only an entry's locks ahead, and keep its Resolves for the commit. | Locks can be undone already. But change that is spent at once would get another vote than the leader's, and one such share spoils a testimony. Reasoned, not built. |
| Log an inverse for every change. | Each new rule would need its inverse, on the hot path. Reasoned, not built. |
| **Copy the small state before each entry, and list the swaps.** | Taken. The list points into the entry, and has one item for a run of shares. An undo frees every hash, reverses the swaps, and holds hashes again by the code that opens a checkpoint. |

- **For a checkpoint, a follower stops going ahead,** and undoes only if the commits take over 250 ms. The other followers testify meanwhile. At first it always undid, which is simpler, and the figures below are of that.
  But an undo searches again for every hash in flight, which we estimate at 50 ms every three seconds for a shard of 400 million coins.
- **Nothing is undone at a change of term,** only when an entry is replaced. So a new leader has usually applied its backlog already.
- **A follower that is ahead asks for no early commits.** In `BenchmarkLeaders`, set to level 3, 20,000 a second and a lead-in of 7 s, frames for a payment fell from 0.423 to 0.375, or from 0.585 to 0.497 with spread leaders.
  The median moved by under 1 ms. The price is that the first entries which must wait, as after an audit's marker, learn of their commit from the leader. The figures below are from before this.
- **Wallets' turns go ahead too.** No benchmark takes turns, but with many busy banks most entries would have one, and would have held up those behind them.
- **A follower goes past a check of digests.** There is one each second, and the entries behind it would else wait as before, which is enough to set the slowest 1%.

## Figures

`payday` at 170,000 a second for 10 s from idle, on the reference network, on a quiet 32-thread EPYC without IFMA. 9d72c348 took turns with the same plus this change. No answer was wrong, and every audit balanced.

| | gathered: before | after | spread: before | after |
|---|---|---|---|---|
| p50, ms | 199, 194, 188 | 178, 178, 178 | 242, 253, 240 | 222, 222, 227 |
| p99 | 336, 403, 330 | 291, 317, 294 | 589, 698, 499 | 480, 483, 422 |
| shard's `witness`: mean | 20.8, 19.9, 19.9 | 0.1, 0.1, 0.1 | 20.2, 19.9, 20.4 | 0.2, 0.2, 0.1 |
| its slowest 1% | 48, 46, 43 | 4, 4, 2 | 45, 44, 43 | 5, 5, 4 |
| shard's `apply`: mean | 1.4, 1.3, 1.1 | 1.3, 1.4, 1.2 | 1.3, 1.3, 1.2 | 1.4, 1.4, 1.3 |
| server CPU, µs | 63.3, 57.2, 52.6 | 54.2, 56.4, 51.2 | 58.9, 59.1, 54.2 | 58.8, 56.8, 54.1 |

A whole run's p99 is set by its first second, so the fall of 40 to 100 ms says little.

We ran the finished design too, with gathered leaders, against the same commit with the server declining to go ahead. Other work had landed meanwhile, and the host took up to two cores.

| | without | with |
|---|---|---|
| no fault: p50, ms | 197, 180, 182 | 171, 171, 172 |
| p99 | 442, 269, 301 | 278, 262, 261 |
| server CPU, µs | 72.3, 61.0, 61.9 | 60.0, 61.6, 59.3 |
| writes a second, thousands | 14.9, 14.4, 14.5 | 13.8, 13.9, 13.7 |
| `two-sites`, with links of 1,224 Mbit/s: longest wait | 1,218, 1,381, 1,262 | 1,263, 1,276, **1,902** |
| shard's `witness` in those runs: mean | 27, 28, 27 | 0.3, 0.2, 0.2 |

**We do not know why one loss of two sites took 1.9 s.** Its `witness` and `apply` were as in the others. Its busiest site sent less, so its leaders may have been elected at different sites. We kept no timeline of it.

## Tests

A model test gives one follower random entries ahead, and undoes a third. Its testimonies, reports, views, digest and checkpoints must match those of a follower that waits.
The simulator's `replace-saved-entries` cuts a shard's leader off with one follower. With it, 42 of 80 seeds replaced an entry that was ahead. From level 3, one ordinary seed in five has it.

## Wrong guesses

- We took `fork-log` to replace entries often. It did so in 3 of 32 seeds, since it hangs the follower's disk.
- The first version went ahead as soon as the map had level 3. But a node sends that level's frames only five seconds later, so testimonies would have been lost for that long (`ahead-before-the-level-may-be-sent`).

## What is left

A coordinator's witness still waits 20 ms, so with gathered leaders the floor is still 112 ms, as the simulator shows. The shard's path was the longer one only by its beats and its work.
The votes came 21 ms sooner and payments 16, so we infer that its Admit now holds them up by about 5.
