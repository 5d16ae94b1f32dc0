# 754. After an overload, a client was slow to leave a lost site

Mended. 2027-01-08. It was never released, and no answer was wrong.

## How it showed

In a review, with the sender's model. Payments waited 3 s each for 12 s, and then the cluster was well for 3 s. When the home site vanished, its payments took 2.3 s, where they should take about 0.5.

## Cause

While all payments wait long, a client gives each validator up to two seconds more. Its measure of those waits had no bound, and fell only as answers came. So an idle client kept it for ever.
Each validator also kept what it had been given at its own last answer.

## Fix

The measure stops where more would change nothing, and falls while no answers come. No validator has more than it now calls for. So the extra time is gone 1.3 s after the long waits are.
`TestLongWaitsThatAreOverDelayNoFailover` fails without that.

## What is left

A site that is lost within that time is still left late (K138). After waits of a second, its payments took 1.2 s, which is within the promised two.
`TestASiteThatIsLostJustAfterABacklogIsLeftInTime` asks for the usual 0.55 s, and is expected to fail. That silence looks like a starved validator's. [1602](1602-second-lost-site-is-left-late.md) bounds the wait.
