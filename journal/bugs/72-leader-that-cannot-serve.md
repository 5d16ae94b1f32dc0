# 72. A leader that cannot serve stays

Partly mended. 2027-01-05.

## How it showed

With a narrow fault left in place, 20 of 1,431 seeds of the simulator failed at f4573d5. A leader got no large frames, lost one kind of frame, or waited for a witness, while its heartbeats passed and its log committed.
In seeds 102708 and 7000287, a restarted replica did not help to evict a late leader that it could not hear.

## Cause

Leaders were judged by their heartbeats and their commits. A leader that gets no work is never late with it.

## Fix

Commit 60776bc has the general rule: [whoever waits in vain for a group blames its leader](../who-leads.md#whoever-waits-in-vain-blames-the-leader), which then makes way.
A leader whose results find no witness for two seconds blames itself. A restarted replica that cannot reach its leader recovers through its peers, and may then complain.
So we did not take the prototypes, which added a detector for each kind of loss.

A leader also added its wait for a witness to the delay in its heartbeats, but the next statement undid that. We removed it, since blame does that job.
Making it work would have had leaders evicted one after another whenever a group has no witness at all.

## Tests

These fail at f4573d5, and pass now: `TestAShardsLeaderThatCannotServeIsReplaced`, `TestALeaderWhoseResultsWaitForAWitnessIsReplaced`, `TestARestartedReplicaHelpsToEvictALateLeaderThatItCannotHear`,
`TestRestartedReplicasReplaceASlowLeaderThatTheyCannotHear` and `TestPaymentsGoOnBesideALateLeaderAndARestartedSite`.

`kestrel-lab sim --seed 7300000 --seeds 150 --with lose-one-size-of-frame --with lose-any-kind-of-frame` had no failure, and its longest doubt was 7.3 s. That is too few seeds to show that the old rate of 1.4% has fallen.

## What is left, and what to do

A validator blames a leader only when it gets no answers at all. So a coordinator's leader that loses only large requests stays, for as long as it answers small ones.
Under a light load of mixed sizes, a large payment then gets "try again" for as long as the fault lasts. No answer is wrong. Stop the nodes at the faulty site, or mend its network.

`TestALargePaymentSettlesThoughItsLeaderAnswersOnlySmallRequests` shows it, and is expected to fail. A validator cannot tell such a payment from one that a sound leader is holding, as for a coin that is locked.
That would take a receipt for each request, which we have not built.

The seed of [bug 94](94-chains-of-failed-leaders.md) is of the same family. A site loses frames that are only a little larger than a padded heartbeat, so it passes for healthy, and is even handed a lead.
Padding some heartbeats to the size of a jumbo packet would make that site fall silent. We have not tried it. It would about double the heartbeats' traffic, and so needs the runs on thin links again.

## Cost

Blame is a flag in probes and in heartbeats, which changes the protocol. A sound leader may now be moved needlessly, which costs a hand-over.

## Attack

A second reader checked that the line which was removed had no effect, and that a leader with no witness anywhere is held back by the same patience as any other that is blamed. This was by reading only, and no further narrow fault was tried.
