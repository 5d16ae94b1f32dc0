# 53. One flipped bit in a leader's counters does harm that no restart mends

Mended. 2027-01-05.

## How it showed

In the third outside trials, one flip in a leader's next entry made all five replicas forget every old outcome. Others expired good payments for good, or stopped payments, audits or a drain.

## Cause

The ledger took those numbers unchecked, and they never go back.

## Fix

A leader sums its counters whenever it returns to its caller, and stops if the sum has changed when it is next called (`coordinator/guards.go`). Every replica also refuses an entry that moves log time,
or the count of audits or terms, further than it can have meant to. The trials' own cure compared the counters with the ledger, and was not needed beside those.

## Tests

`TestAFlippedBitInALeadersCountersLeavesNoLastingHarm` and `TestAFlippedBitInALeadersRecordOfAMoveStopsNoDrain`. In all eight cases it is the guard that stops the leader.

## Cost

Such a flip stops a process, and so costs a failover.

## Attack

A second reader checked that the sum at rest covers the numbers of the next entry and of each move, and that a refused entry ends its leader's term. Nothing was found. This was reading only.

Later the reader flipped up to eight bits of each of the 431 numbers that an idle leader keeps, with a retention set and without. The leader then answered for 64 old payments, saved checkpoints, and restarted.
No answer was wrong, and no outcome was pruned early. The 500 random flips under load of [bug 52](52-flipped-bit-in-an-attempt.md#attack) reached the counters too.
