# 200. Three running replicas that are all copies of one state settle nothing until a fourth returns

Open. 2027-01-06.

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
