# A second reading of entries that go ahead, and of named look-ups

2027-01-10, at 690ebe1f. A second reader, who wrote neither, looked for a loss or a wrong answer in [testifying on a saved entry](testifying-early.md) and [look-ups that stay out of the log](look-ups.md).

**Result.** We found no way to lose or double money, and no wrong answer while memory is sound. One flipped bit could give a wrong answer in two ways, both remote and both mended.

| bug | what happened |
|---|---|
| [6800](bugs/6800-flipped-name-at-a-deposed-leader.md) | A deposed leader took a flipped name for a later look-up's. With a follower that was ahead, it could call a spent coin unspent. |
| [6801](bugs/6801-wrong-replica-sends-its-pieces.md) | A replica that a failed undo had condemned still sent an auditor the pieces that it had been sorting. |

## What could leave a state that is ahead

This was reasoned from the code, unless a test is named.

| way out | why it is safe |
|---|---|
| a checkpoint | The one call of `Save` comes to rest first. An image that was made ahead is followed in the set's journal by the undo. |
| a digest | It waits for its check's commit, and an undo drops it. So a check that confirms a checkpoint was still taken after the save. |
| a view | No marker is passed ahead, and the cut is settled. The model test did not read pieces, so `TestAnUndoAmidASortLeavesThePiecesAsTheyWereAtTheCut` now does. |
| a move | Its steps wait for their commit, and only a leader sends ranges. |
| the status | Coins and held hashes are the committed counts. Only the bytes of memory, and so "full", are ahead. |
| a new leader | A term's first entry never goes ahead, and commits or undoes all before it. `Lead` panics otherwise. |
| the backup, and a peer that copies | They read files, and never the machine. |
| a state that is loaded or replaced | The list of entries that are ahead is dropped with the old machine. |
| a testimony | The term is compared before the machine hears it, and no relay takes one from inside the group. |
| 1952eb96's replicas | Nothing goes ahead until the node may send level 3. A term or a reader is never left out of a frame: that is dropped instead. |

We compared all that `carryOutEntry` writes with the snapshot. Only the names of look-ups are not put back, as intended.

## Look-ups

- **A follower's word is not linearizable by itself,** as the design first said. It is so once the leader's word has shown that the entry is committed, which is how 6800 arose.
- **Later entries that are ahead do no harm.** They only hold a coin, which makes it unknown, or carry out what a coordinator has already committed.
- **A copy or a replay** has the same name and coins, and is read after an entry that was proposed after the call began. Coins that are redirected get a new name.
- **While a range moves,** each reader speaks only of ranges that its committed log owns, at or after that entry.
- **On a stream,** numbers belong to one stream and are never used again, both ends decode each message into fresh memory, and the client checks the count of states. The gateway guards the number and the coins.

## What was not done

With the mends, 60 ordinary seeds passed, and 24 with `--level 2 --finalise --with replace-saved-entries`. But we ran no real processes, and none of 1952eb96's. The simulator had found neither bug, and we did not teach it to.
