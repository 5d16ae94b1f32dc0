# 66. A moving replica's old host hands over for ever

Mended. 2027-01-05.

## How it showed

Two sites are lost, and of the other three one is recovering and behind. In the third outside trials the old host of a moving replica won, handed over, and won again, every 1.25 s. Nothing committed.

## Cause

The old host names a fitter successor as soon as it has won. A successor stands with no pre-vote, and a recovering replica may vote only for a candidate whose pre-vote it has approved.
The hand-over also ended the term before that replica could recover by holding its leader's log.

## Fix

A leader names no successor until it is in touch with a quorum that has recovered. Nothing could commit before then anyway.

Commit 60776bc hid the first case, since another replica then got the log in time to win. With its offers lost the loop was still there, in 30 of 30 runs.

## Tests

`TestALeaderDoesNotHandOverBeforeItsMajorityHasRecovered`, with and without offers, and the planted bug `leader-hands-over-to-a-recovering-majority`.

## Cost

A leader that is being stopped while its majority recovers leaves an election behind, and not a hand-over.

## Attack

A second reader looked for a leader that must hand over and now cannot, such as an outvoted one, which grants no nonce. A recovering follower that voted for it recovers by holding its log, and
without such a majority it steps down. None stalled in 1,400 fresh seeds of `TestRandomFaultsLeaveTwoWitnesses`, half of them with wrong memory among the faults.
