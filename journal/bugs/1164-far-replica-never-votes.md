# 1164. A wiped replica that is far from the other sites never votes again

Mended. 2027-01-09.

## How it showed

K69, which [bug 120](120-restart-on-a-slow-network.md) left open. In the simulator a wiped replica never voted with round trips of 0.8, 1.4 or 4 s, while the others were near. One that was behind the log did not from 1.4 s on.

## Cause

Fetching and promotion used the group's slack, which follows the quickest majority and so was zero. Also, over 4 s a learner goes on pulling and never says that it has caught up.

## Fix

A replica fetches with the slack of its own quickest majority, and the leader judges a learner by that too. Heartbeats already had the number. Elections still go by the group's slack.
While a learner has slack, the leader also times how long it takes to apply what has been committed, and promotes it if it lags by no more than its round trips explain.

`TestAFarReplicaComesToVoteAgain` has one or two far sites. Ten of its twelve cases failed before. A wiped replica now votes after 6, 9 and 32 s. The near sites keep their leader, and two of them can then be lost.

## Cost

None that we measured.

## Attack

A second tester twice wiped a site that was 1.4 s away, on real processes. It came back both times. With two near sites then killed, the longest wait was 6.8 s in the run that measured it.
