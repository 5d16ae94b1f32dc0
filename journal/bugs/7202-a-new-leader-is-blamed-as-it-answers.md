# 7202. A shard's new leader is blamed just as it answers

Mended. 2027-01-10. No answer was wrong.

## How it showed

In `sim --fault each --whole --seed 7200100107`, under `late`, payments waited 2.42 s, where two are allowed. It was one of 180 fresh seeds of that step, and 48 more of `late` alone showed no such hand-over.

## Cause

A shard's new leader put its whole backlog in its first entry, which took 0.39 s to commit. A leader says that it is on time until an entry is 0.3 s old. A coordinator blames one that has said so for 0.3 s, while its votes were overdue.
Usually they become overdue only after a wait, so the leader has said that it is late by then. After an election they are overdue from the start, and the two times were equal. The leader handed over in the very step in which it sent its votes.

## The mend

A new leader is judged one round of probes later. The seed's longest wait is now 1.90 s, which is little slack. A new leader that really is faulty goes 0.15 s later.

## Test

`TestANewLeaderHasTimeToSayThatItIsLate`, and the seed in `TestSeedsThatOnceFailedByWaiting`.
