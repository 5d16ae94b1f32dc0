# 1169. A log grows without a bound while no second state can confirm it

Open. 2027-01-09.

## How it showed

K62 and K63. Three tests with the tag `findings` show them.

- `TestThreeSitesHaveAWitnessThoughTwoHaveCopiedTheThird` is back, with the same steps as before it was deleted.
- In `TestTheLogOfThreeCopiesOfOneStateHasABound` and `TestTheLogOfAnOutvotedReplicaHasABound`, the log reaches 16 times its limit in 150 s.

## Cause

Three copies of one state agree whether it is right or wrong, so no rule can make them witnesses without resting answers on one memory. The wait is forced.
In K28 too, a wrong state and a right one look alike once no other can be built. That rules out a repair, but not a refusal to answer.

In both cases the log is the only way to build a second state, so it cannot be cut. Only adding less to it could bound it.

## Fix

None was built.

The three copies could stop proposing while they have no witness. Checks, nonces and changes of members must still commit, and the machines take it that a leader's proposal is accepted. So that is a change to the coordinator and the shard, and is still to be tried.

The outvoted replica's log grows only while no checkpoint reaches it, and only its own disk fills. It could stop acknowledging just before that, which would cost hardly more than the full disk does. That too is still to be tried.

## A second reading

A second reader found it sound that three copies of one state must wait. Nothing proves that either log must grow. For K28, [bug 1303](1303-limits-that-no-rule-removes.md) names the promise that waiting would break.
