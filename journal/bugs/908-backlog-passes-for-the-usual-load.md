# 908. A backlog passes for the usual load, and a burst costs three leaders

Mended. 2027-01-09. X34 in the list of 1bac1a95. No answer was wrong.

## How it showed

A fresh seed of the simulator, 257152286418299: a burst, and three hand-overs nine seconds later, though nothing had failed.

## Cause

We printed the queue's state at each batch. A leader is held to the usual load, which is not learned from a backlog. But only payments that a window held back counted as one.
These waited for the leader's processor. So after three seconds its utmost rate, 1.4 times the rating, had become the usual load. It then lost 0.3 s against that, and made way.

## A fix that was undone

In 4c53ec06, payments that wait for the processor were a backlog too, by the same 0.3 s. That seed then had no hand-over, and 320 fresh ones passed.

But `TestTheClusterRecoversFromEachNamedFault/one-port` failed with it, and passes without: two seconds after the leaders' return the p99 was 644 ms, where 500 is allowed.
That is [bug 640](640-slow-drain-after-a-return.md), whose one seed any change of timing moves by 200 ms. We did not measure whether the fix makes that worse on average.
Trying forms until that seed passes would prove nothing, so the fix was undone until 640 was mended.

## Fix

Payments count as waiting whether a window or the processor holds them back, and one rule tells a backlog from either.
`TestABacklogForTheProcessorCostsNoLeader` and `TestNoLeaderIsHeldToTheRateAtWhichItsProcessorClearsABacklog` fail without that.
In the first 45 seeds of `sim --fault burst`, none failed before or after, and the mean of the longest waits is the same.

That seed still has waits of about 5 s. Its burst brings nearly five seconds of the processors' work in two, so no order could answer all of it within two more.
