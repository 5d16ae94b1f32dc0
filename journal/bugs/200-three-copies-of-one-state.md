# 200. Three running replicas that are all copies of one state settle nothing until a fourth returns

Fixed on 2027-01-08, but for a short window. The sections before the last describe the state at `bccdaaf2`.

## How it showed

The last [outside check](../promises.md) found it once, in the plan `disks` with seed 125351360. Sites b and e were down. Sites c and d lost their checkpoints' files, restarted, and fetched a's.
One shard then changed its leader every two seconds, and settled nothing for 40 s, until b and e returned. No answer was wrong. That breaks P7 and P19 as they are frozen.

## Cause

We have inferred it from the logs, and not traced it. A copied state is no witness until another site's state has agreed with it, and a shard's votes need a witness.
If a's checkpoint had not been confirmed, the only sites that could confirm it were down. The guide for operators described this, but the known issues did not.

## Fix

None has been tried. To let the copies count would rest final answers on one replica's memory, which was [bug 55](55-one-replicas-word.md), and `TestAnUnconfirmedCopyIsNoWitness` forbids it.
A cure would have the source keep its last confirmed checkpoint, and the log after it, for such peers. We do not know why a had none to give in this run.

## Tests

`TestThreeSitesHaveAWitnessThoughTwoHaveCopiedTheThird` has the build tag `findings`, and is expected to fail. It reaches such a state by other steps.

## Cost

None.

## Attack

There is no fix to attack.

## 2027-01-08

A rebuilt replica's log begins at the checkpoint that it fetched, and it refuses any older checkpoint. In a quiet group the survivor's confirmed checkpoint could stay older for hours.
So it had to save a new one, which nobody was left to confirm. Those steps reproduce the stall at `bccdaaf2`. That the reported run had this cause is inferred.

A replica now saves a checkpoint as soon as a peer's log begins after its own checkpoint, while others can still confirm it. `TestTheLastCheckpointIsOfUseToPeersThatWereRebuiltAfterIt` holds that.
If four sites fail between a rebuild and that save, payments still wait for one of them.

The old finding is deleted, and would still fail. It forced the only running replica to give up its confirmed checkpoint, by a call that no product code makes, and then required what bug 55 forbids.
