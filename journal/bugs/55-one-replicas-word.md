# 55. Three answers rest on one replica's word

Mended. 2027-01-05.

## How it showed

In the third outside trials, a follower that wrongly held a spent coin confirmed a second spend at its own site. A leader with a wrong outcome said "confirmed" of a rejected payment, and a shard's leader called a spent coin unspent.

## Cause

Each site [answered from its own replicas](../followers-answer.md). We also held that damage can lose a coin or an outcome but cannot make one up, and so asked for no witness on those two answers. A bug can make one up.

## Fix

Only leaders answer, and every stored outcome and every state of a coin has a witness. An outcome in a complete bucket is still checked against sums instead; see [bug 54](54-confirmed-payment-called-expired.md).
That deleted the followers' tallies, the shards' suspects, the message `LocalVotes`, an Admit's origins and the sites in `Orders`.

Every confirmation now waits for a witness. A leader used to name one follower, and to ask the others only once that one was late, which made `TestLeaderAsksTheOthersWhenItsWitnessIsLate` see 256 ms where it allows 250.
Early commits at all followers did not help (258 ms). Now every follower testifies, and the first that agrees is the witness. That gives 165 ms, and deleted the rules for choosing a witness.

## Tests

`TestSpentCoinThatOneFollowerStillHoldsIsNotConfirmedAtItsSite`, `TestTwoFlippedBitsInAnOutcomeConfirmNoRejectedPayment` and `TestSpentCoinThatOnlyTheLeaderStillHoldsIsNotCalledUnspent`.
The planted bugs are `stored-confirmation-needs-no-witness` and `unspent-needs-no-witness`. Eleven others went with the code that they broke.

## Cost

These waits are simulated, at 50,000 payments a second, with one run of each (`BenchmarkSteadyWaits` in `internal/lab/scale`).

| | gathered leaders: p50 and p99 in ms; frames a second | spread leaders |
|---|---|---|
| before | 69 and 77; 14,100 | 139 and 166; 15,800 |
| after | 113 and 129; 15,600 | 138 and 165; 18,200 |

Under the simulator's twelve timed faults, with seeds 1 to 12, the longest wait is 1,629 ms, through `two-sites`. No real cluster has been measured.

A copy of a confirmed payment takes a round of consensus, needs a majority, and counts towards `Limits.Questions`. Each coin that is looked up puts 32 bytes in its shard's log.
A planned hand-over delays payments by more than it did, which is [bug 101](101-slow-hand-over.md).
The protocol has lost one kind of message and one field. The formats of the coordinators' and the shards' logs and checkpoints are both at version 9, and older ones are refused.

## Attack

A second reader followed every way in which a coordinator or a shard answers. Each stored outcome and each state of a coin waits for a witness, whose record includes the answer itself, and a replica
whose state is in doubt gives no testimony. The exception is an outcome in a complete bucket, against which [the attack on bug 54](54-confirmed-payment-called-expired.md#attack) was made.
