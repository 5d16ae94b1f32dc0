# 101. A planned hand-over delays payments by up to 360 ms, where our test allows 250

Open. 2027-01-05.

## How it showed

`TestPlannedHandOverDelaysNoPaymentByMuch` began to fail with the fix for [bug 55](55-one-replicas-word.md). On the reference network the longest wait is 362 ms when the coordinators hand over, 339 ms when the shards do, and 328 ms when both do.
We kept that fix, since a wrong answer is worse.

## Cause

The followers used to answer for their own sites while no replica led. Now every payment that is under way waits for the successor, and then for one more round.

## Fix

Having every follower testify took off about 17 ms. Letting the old leader finish its rounds would help the payments that are under way, but cannot reach 250 ms, so we did not build it.
Take a payment from site e that just misses the last batch at site c, when site b is the successor. It takes 30 ms to get there. The successor needs 20 ms to be named, 40 to be elected and 40 to commit its first entry.
The Prepare then takes 20 ms to reach a shard at site c, 65 to be committed and borne out, and 20 to return, and the answer takes 35. That is 270 ms with no time for disks or batches.
To get below it, a successor would have to send Prepares before it has committed an entry, and the argument for horizons relies on its not doing so.

We then asked whether another design could do it. Once the coordinators lead at site b, a payment from site e takes up to 204 ms with no hand-over at all, and 199 ms once the shards do. So the limit leaves
about 50 ms in which no leader takes payments. A successor must hold its predecessor's last entry before it is elected, so the old leader cannot serve until the successor is ready.

| design | time without a leader |
|---|---|
| as it is: the last entry and the naming, the votes, and a first commit | 100 ms |
| The successor leads once it has won, if its predecessor's whole log is known to be committed. | 60 ms |
| The same, and the others vote for it unasked, at the old leader's word. | 50 ms |

The last row leaves no time for saving the votes, or for a batch. It would also need the old leader to finish its open batches after its term has ended, and votes that the Raft library has not been asked for.
Those are three changes to arguments for safety, for a limit that would still be missed, so we made none of them.

## What a user would see, and what to do

For up to about half a second after a leader is stopped or moved, waits are two or three times as long as usual. No payment is refused, and the promise of two seconds is kept. There is nothing to do.

## Tests

`TestPlannedHandOverDelaysNoPaymentByMuch` keeps its limit, and is expected to fail. `TestPlannedHandOverCostsOneElectionAndOneRound` holds the same case to 400 ms.

## Attack

A second reader worked the 270 ms out again from the reference network's round trips, and got the same sum. If the old leader asked the others to vote for its successor, that would save about 15 ms, which is still over 250.
The sum is for the coordinators' hand-over, and for this design. It does not show that no design could keep the limit.

In 60 random forms, the longest wait was 507 ms if the coordinators and the shards handed over 200 to 350 ms apart, and 407 ms beside one lost site. No payment was refused.
