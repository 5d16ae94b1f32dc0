# 52. One flipped bit in a leader's attempt confirms a second spend, or undoes a confirmed payment

Mended. 2027-01-05.

## How it showed

In the third outside trials, a flip in an attempt's count of missing votes confirmed a second spend for good. A flip in its mark of an absent input rejected a payment that a follower had confirmed.

## Cause

The leader decided from its own counters, and the log records a decision without the votes, so no witness could check it.

## Fix

[The guards](../two-witnesses.md#guarding-the-values-that-only-one-replica-has) keep an attempt's standing twice, and a payment's hashes, its Prepares and its Resolves with a checksum.
A leader that finds a difference stops, and its successor asks the shards for their stored votes. Logging the votes with the Decide would have cost 56 ms, and covered neither the hashes nor the Resolves.

We then flipped each bit of an attempt, of its Resolves and of its payment's hashes in turn, at six moments, at the leaders of the coordinator and of a shard: 20,520 flips.
None changed an answer or a coin. But a flip in the flag that says that a shard has voted left the payment in doubt for as long as that leader led, since nothing looked at that shard's part again.
The leader now checks each part at every tick.

These flips can still do harm, and [ECC memory](../../docs/guarantees.md#a-replica-whose-memory-is-wrong) is the defence against them:

- one in the microseconds between a value's last check and its encoding, or between its decoding and its first sum;
- one in a pointer or in the program itself.

The hashes that wait at a validator are [bug 99](99-flipped-bit-at-a-validator.md).

## Tests

`TestAFlippedBitInAnAttemptNeitherMakesNorLosesMoney` is the case from the trials. `TestNoBitOfAnAttemptAResolveOrAHashMakesOrLosesMoney` is the sweep, and four of its twelve cases failed before the last change.

## Cost

Such a flip stops a process, and so costs a failover. The sums take processor time at each leader.

## Attack

A second reader went through what a leader keeps between a vote and its decision, and checked that the guards' sums also cover the length of each list. Nothing was found on the way of an attempt.

Later, 500 runs of `TestAnyFlippedBit` with fresh seeds each flipped a random bit of a random number in a leader or a follower, under load. None changed an answer, spent a coin twice or stopped payments.
