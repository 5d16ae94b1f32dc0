# 64. Two candidates split every vote, and a group has no leader for minutes

Mended. 2027-01-05.

## How it showed

The simulator's seed 7013596 at f4573d5. Two sites have hung disks, and the other three are sound. With round trips of 70 ms the scripted form had no leader for a minute, in 20 of 20 seeds.

## Cause

From the third round of an election, two replicas can have the same wait. The worse one should then yield to the better one's pre-vote, which it does for at most a second in each round.
But pre-votes are repeated, so an old one arrived just after a round had begun. That started the second of yielding, which was over before the next round.

## Fix

A replica does not yield to a pre-vote for a term that it has already reached. It still answers it, since dropping those upset the passing on of an outvoted replica's log.

## Tests

`TestTwoCandidatesDoNotSplitEveryVoteBesideTwoHungDisks` is the first case, and this fix alone mended it. A later change to the timing of rounds also lets it pass,
so `TestAPreVoteOfTheLastRoundUsesUpNoYielding` holds the rule itself. We also hung the disks of the first two candidates in 600 further runs,
with shuffled sites and with round trips of 2 to 240 ms. The longest wait for commits was 5.1 s.

## Cost

None.

## Attack

A second reader checked that the change alters only whom a replica yields to, and never whom it may vote for. No election stalled in 1,400 fresh seeds of `TestRandomFaultsLeaveTwoWitnesses`, most of which end with two sites lost.
