# A second reading of lots, columns and slices

2027-01-10. Current. The reader wrote none of [the coordinator of lots](lots.md), [columns on the wire](columns-on-the-wire.md), [the reading of old outcomes](old-questions.md) or [audits in slices](audits-of-billions.md).
It covers their changes since a3b41ce9, with confirmations by place. It does not cover the shards' turns.

## What was found

| bug | what happened | state |
|---|---|---|
| [5100](bugs/5100-orders-larger-than-they-count.md) | A lying coordinator's frame stopped each leader of a shard. | mended |
| [5101](bugs/5101-reader-trusts-what-it-kept.md) | One flipped bit in a reader of sealed outcomes confirmed a rejected payment, or called it expired. | mended |

The reader wrote both mends. Another has read them and found no fault, but ran nothing. No doubled coin, lost answer or divergence was found.

## What was tried, and held

| attack | how |
|---|---|
| A batch is voted on at level 2 and resolved at level 3, and one replica restarts at every other entry. | `TestReplicasAgreeWhileTheLevelRisesAndOneRestarts`. It also shows that a shard changes no byte of an entry, whose hashes it now keeps. |
| A shard of 1952eb96 and today's apply the same log at level 2. | Once, with 1,440 careless entries from today's encoder. The digests and the checkpoints' heads were the same after each. |
| Coins are locked, staged and put back while their part is read in slices. | `TestThePiecesOfAPartAreItsViewWhateverHappensWhileItIsRead`. |
| Frames of any bytes. | `FuzzOrders` and `FuzzDecode`, for 30 and 45 seconds. |
| Faults, with both mends. | 150 seeds of the simulator passed. With `--level 2 --finalise`, one seed of 30 met [4800](bugs/4800-chunk-loses-its-turns.md). Once that was mended, those 30 and 30 more passed. |

## What was only read

- **Bitmaps' last words.** `doomed` and `refused` set bits beyond a batch's last attempt, but each use masks them with a participant's attempts. A ballot refuses a vote beyond its last share.
- **Stale keys.** A lot's verdict counts only while the keyring still publishes the very keys that gave it. A request is summed before its stamp is checked, so no change between the two passes both.
- **Races.** A connection's goroutine reads only the published keys and owners. The locator copies its table before each change.
- **Places.** A place is given only if the frame named the whole reference, and is dropped when a copy brings a tail or a validator repeats itself. The validator checks the places' sum.
- **The peers' sums.** A Submit, an Ask or some Votes change no other peer's counters, and a step changes them only between a check and a seal. A breach of that would stop a sound leader.
- **Look-ups.** One is listed in at most one entry at a time, so its place in that list stays right.

## What is left

- A sorted part's number has no guard while it waits for its reader. A flip there serves another part's pieces. That can fail an audit, and moves no money.
- A follower also prepares the lots that it only passes on.
- The coordinators of the two releases were not compared entry by entry. The rolling upgrade in `internal/lab/released` runs them side by side.
