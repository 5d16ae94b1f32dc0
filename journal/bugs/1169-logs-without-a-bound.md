# 1169. A log grows without a bound while no second state can confirm it

Mended, but for a wait that is forced. 2027-01-09.

## How it showed

K62 and K63. Three tests showed them.

- `TestThreeSitesHaveAWitnessThoughTwoHaveCopiedTheThird` is back, with the same steps as before it was deleted.
- In `TestTheLogOfThreeCopiesOfOneStateHasABound` and `TestTheLogOfAnOutvotedReplicaHasABound`, the log reached 16 times its limit in 150 s.

## Cause

Three copies of one state agree whether it is right or wrong, so no rule can make them witnesses without resting answers on one memory. The wait is forced.
In K28 too, a wrong state and a right one look alike once no other can be built. That rules out a repair, but not a refusal to answer.

In both cases the log is the only way to build a second state, so it cannot be cut. Only adding less to it could bound it.

## Fix

- **Three copies.** Once a leader has four times the usual log, and only copies of its state agree with it, its machine stops leading. It still logs checks, nonces and changes of members.
  When another state confirms its own, it steps down, and the next term is a usual one. Neither machine had to change.
- **An outvoted replica** that is trying to fetch a checkpoint takes no entries beyond eight times the usual log.
- **It goes back to its own confirmed checkpoint** once two peers are heard that have no state to give, and none has had one for 3 s. It used to need all four.
  A first try went back at once, even while the two that had outvoted it were briefly in dispute. A planted bug that was no longer caught showed that.

Both tests of the bounds now pass, and also check that the group goes on afterwards. `TestAnOutvotedReplicaGoesBackToItsCheckpointBesideTwoPeers` fails without the last part.

## Cost

With two sites away, payments now wait once the outvoted replica has 4 GiB of log, by default, where they used to go on until its disk was full. They resume when its checkpoint has come.

## What is left

Three copies still settle nothing, and the first test still shows that. Their log still gains one empty check each second.

## A second reading

Before the fix, a second reader found it sound that three copies of one state must wait. Nothing proves that either log must grow. For K28, [bug 1303](1303-limits-that-no-rule-removes.md) names the promise that waiting would break.

## Attack
