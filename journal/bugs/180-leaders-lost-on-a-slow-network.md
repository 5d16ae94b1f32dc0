# 180. With round trips of seconds, the loss of the leaders leaves a payment in doubt for over 30 s

Open. 2027-01-06.

## How it showed

A reader of the documents found that the guarantees admitted this, and that the known issues did not. [Bug 98](98-slow-cluster-loses-its-leader.md) had left it.
In the simulator we made every frame take one to two seconds, and killed each group's leader two seconds after a payment was sent. In all of 40 seeds the payment was confirmed, but only after 32.6 to 38.5 s.
We have not run it on real processes.

## Cause

A payment takes 10 to 14 s on such a network with no fault. An election adds 8 to 25 s, since the followers must first wait out a silence that could be the network's, and then need several round trips.
Those figures are from bug 98. We did not trace these runs.

## Fix

None has been tried. A shorter wait for silence would replace sound leaders, which was bug 98. No money is lost, and no answer is wrong.

## Tests

`TestDoubtEndsInTimeThoughASlowClusterLosesItsLeaders` has the build tag `findings`, and is expected to fail.

## Cost

None.

## Attack

There is no fix to attack.

## 2027-01-08

With [timeouts that follow the round trip](../one-verdict.md), the test's seed takes 31.7 s. We traced it, and what is left is nearly all messages, of 1.5 s each on average, even within a site.

| step | seconds |
|---|---|
| until the leaders are killed | 2 |
| their last frames arrive, and a silence outlasts the jitter of one second | at least 2.5 |
| pre-votes, votes and a first commit: three round trips to a majority | 9.6 |
| the inquiry, its commit, a witness and the votes | 7.8 |
| the same for the retry | 7.8 |
| the answer | 1.5 |
| in all | 31.2 |

The first three rows took 14.7 s in the trace. The rest is calculated. So no timeout could reach 30 s: only fewer rounds could, and this is a floor of the design.

## 2027-01-09: an election without pre-votes

We built the one round that elections can spare. On slow links, the first in turn asked for votes at once if all heartbeats already showed no leader and no longer log.
In 20 seeds the mean wait fell from 34.2 to 31.7 s, and 19 still passed 30 s, where all had. That ends no miss, and would let old heartbeats unseat a leader, so we did not keep it.
After the election, the inquiry and the retry alone take 19 s.

## 2027-01-09: another reading

The test's seed now takes 36.5 s. The table is a floor of this design, and not of every system: one group that held all coins would need no inquiry and no retry, and about 19 s.
To send the hashes with the inquiry would save one of those two rounds, or 7.8 s, which with the election above would do. But an inquiry is for a whole batch, and a new leader has only the payments that are sent again. It is not built.
