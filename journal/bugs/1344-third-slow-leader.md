# 1344. The third leader in a row may be slow for 30 s

Partly mended. 2027-01-09. K89, which [bug 94](94-chains-of-failed-leaders.md) left. No answer was wrong.

## Cause

After two leaders have failed in a row, the cause is taken to be the load, and any delay in the third's log is excused while that log moves.

## Fix

A leader that has since restarted, or has been silent for three seconds, had a fault of its own, and no longer counts as one of the two. `TestALeaderThatCrashedExcusesNoSlowSuccessor` fails without that.

## Cost

A load that makes leaders crash can cost more changes of leader.

## What is left

If two leaders were slow or cut off, are well again, and the third is slow, its followers see just what they would if leading made any replica slow.
`TestSlownessThatFollowsTheLeaderIsNotChased` allows no further election for 30 s in that case, and the promise demands one in five. No rule can do both, and we kept the one that prevents a collapse under load.
A coordinator that delivers too little still makes way. `TestAThirdSlowLeaderIsReplacedInTime` is expected to fail.

## Attack

Nobody has attacked the fix yet.

## A second reading

The two tests give a replica the same input and demand opposite answers, so no code passes both. But that proves less than it seems: five seconds are promised, and a limit on elections is not. To keep the third leader is a choice, and the promise is missed.
We built patience that ends after three seconds. With 450 ms added to whoever leads, and one payment at a time, waits were no longer than before (2.0 to 2.6 s against 2.4 to 2.6), but no more leaders changed either, so that run shows little.
It was not timed under load. It contradicts `TestPatienceWithAThirdLeaderEnds`, and we did not keep it.
