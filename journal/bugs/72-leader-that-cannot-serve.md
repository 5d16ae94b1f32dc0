# 72. A leader that cannot serve stays

Mended. 2027-01-05.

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

## The second half: a leader that answers some requests

A validator blamed a leader only when it got no answers at all. So a leader that lost large requests stayed for as long as it answered small ones, and a large payment got "try again" without end.
A validator could not tell a lost request from one that waits, as for a coin that is locked. And one site's word is not enough against a leader that serves the others.

When a validator has to repeat a request, it now sends a *trial* too: an empty request of the same kind, as large as the largest that it has lately sent, up to 9 KiB. The leader echoes it at once, at the same size.
If no echo comes in 450 ms, the trial goes by way of all five replicas. A follower that brings the echo carries the traffic from then on. A follower that gets the trial, and for a second sees no echo of it,
says so in its heartbeats. Three of those blame the leader, since one of them is sound. The leader prefers one of them as its successor, because they have shown that they get what it loses.

The attack below showed two more holes. A blamed coordinator's leader stayed if none of its followers could use a shard that was led from its own site, and it got no work for which to blame that shard.
It now blames a shard that three followers lack. And a validator whose usual wait was long gave payments up before it repeated them, and so sent no trial. It now sends one then too.
`TestALargePaymentSettlesThoughOnlyItsLeaderCanUseTheShards` and `TestAValidatorThatNoLongerRepeatsStillSendsTrials` hold these, each with a planted bug.

A validator that heard nothing at all changed its way each second, which kept its trials from starting again once they had lapsed. Beside two faulty sites a payment then took over 30 s.
`TestTrialsGoOnWhileAValidatorKeepsChangingItsWay` holds the mend. The rest of that wait was [bug 94](94-chains-of-failed-leaders.md).

A fault that spares frames of 9 KiB and loses larger ones is still not found. No network has larger packets than that.

We did not pad heartbeats to the size of a jumbo packet. That would double their traffic for ever, and would find only one sort of loss.

`TestALargePaymentSettlesThoughItsLeaderAnswersOnlySmallRequests`, `TestTheLeadPassesOverASiteThatLosesTheSameRequests`, `TestAPaymentSettlesThoughItsLeaderGetsOnlyQuestions` and `TestALargeLookUpIsAnsweredBesideSmallOnes`
fail without this. `TestTwoSitesThatLoseLargeRequestsMoveNoSoundLeader` holds the other side. The planted bugs are `follower-bears-out-no-validator`, `echo-changes-no-route` and `lead-goes-to-a-site-that-gets-no-trials`.

## Cost

Blame is a flag in probes and in heartbeats. Trials add a field to `Submit`, `Ask`, `Lookup` and `Leading`, which is one byte when it is unused, and a flag to heartbeats. All of that changes the protocol.
While a validator is repeating requests to a group, each kind costs up to 9 KiB a second in each direction, and about twenty times that while the trial fails. A sound leader may be moved needlessly, which costs a hand-over.

## Attack

Of the first half: a second reader checked that the line which was removed had no effect, and that a leader with no witness anywhere is held back by the same patience as any other that is blamed. This was by reading only.

Of the trials: a second reader drew 400 forms of the fault, at one site or two. In 24 a large payment never settled, which was for the two reasons above. With those mended none stalled, and the longest took 11 s.
In 200 of them run again on the code as it landed, none stalled, and one took over ten seconds: 14.4 s, with a site that lost requests and answers of over 300 bytes both ways.

In 400 fresh forms on the mended code none stalled. Three took over ten seconds, all with two faulty sites, and the longest took 18 s.
