# 883. One node that is partly cut off holds up a job for ever

Mended, but for the cases at the end. 2027-01-09. It is X22 and X23 in the list of bugs at 1bac1a95, and broke C1 and C7.

## How it showed

An outside test of the core found two. A checker that could not call out kept `add-shard` at "announcing". A follower whose peer port was blocked kept a drain at "still owns 8 ranges". Each job ended once that node was killed.

## Cause

Both steps let any node that answered object, with no limit.

## Fix

The map's leader leaves out the report of such a node after ten seconds, so that it counts as lost. It does so only for nodes at two sites or fewer, or beside a majority that says the shard is empty. See [the decision](../choosing-the-facts.md).

Going through the other steps showed the opposite fault too: a group's leader, or a node that is starting or moving, may be hidden from the map's leader alone. After ten seconds of that, the map's leader hands over.
At first it did so only on the word of the hidden node's peers, and so never if it could reach none of the group. The test for that had passed once by luck, and CI caught it.

## What is left

| step | still waits while | way out |
|---|---|---|
| starting | a new node is not ready, at a site that is heard. From level 2, a job that has got no further for ten seconds does without two sites from which no node reports (`TestAJobStartsWithoutTheNodesOfLostSitesOnly`). | Call it off. |
| copying, joining | the group cannot spare the replica (C2), or the new host fails | Call it off. |
| spreading, draining | a group's leader settles payments, and its admin port is closed to all five replicas of the map | It now [makes way](1722-job-waits-for-a-hidden-leader.md). |
| draining | the shard has no majority. Nothing else can show that it is empty (C3), which is also why `add-shard` cannot be called off then. | Bring it back. |

## Tests

`TestAJobWaitsOnlyAWhileForNodesThatNeverLearnOfIt`, `TestOnlyAMinorityCanBeStragglers`, `TestADrainEndsThoughAFollowerAnswersAndHearsNoPeer` and `TestADrainEndsThoughTheMapsLeaderCannotReachTheCoordinator`. Both of the tester's scripts hold.

## Cost

A follower that was left behind runs on after its shard is removed, as one that was down does, until the operator stops it.

## Attack

A second tester added every kind of node beside two sites that were partly cut off, and each job ended. But with a straggler in one job and a hidden node in another, both waits ran out together, and each leader handed over before it took the step.
A leader now makes way only once its stragglers have been left out for ten seconds (`TestALeaderGetsPastAStragglerBeforeItMakesWay`). The map still changes its leader every dozen seconds while a job's node is hidden from all its replicas, or a whole group that it needs is down.
