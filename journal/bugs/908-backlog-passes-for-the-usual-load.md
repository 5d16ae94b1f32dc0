# 908. A backlog passes for the usual load, and a burst costs three leaders

Mended. 2027-01-09. X34 in the list of 1bac1a95. No answer was wrong.

## How it showed

A fresh seed of the simulator, 257152286418299: six times the load for a second, and three hand-overs nine seconds later, though nothing had failed.

## Cause

We printed the queue's state at each batch. A leader is held to the usual load, which is not learned from a backlog. But only payments that a window held back counted as one.
These waited for the leader's processor. So after three seconds its utmost rate, 1.4 times the rating, had become the usual load. It then lost 0.3 s against that, and made way.

## Fix

Payments that wait for the processor are a backlog too, by the same 0.3 s. The tests are `TestNoLeaderIsHeldToTheRateAtWhichItsProcessorClearsABacklog` and that seed in `TestSeedsThatOnceFailed`.

## What is left

That seed's longest wait is 5.4 s, as it was 5.2 s before. It comes before the hand-overs did, from a burst far above what the processors carry.

## Attack

A second reader only read it.
