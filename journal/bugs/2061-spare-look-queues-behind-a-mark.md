# 2061. A spare look queues behind a mark, and holds up every later call

Mended. 2027-01-09. CI found it: `TestMarksDoNotHoldUpABusyStoresPayments` failed under the race detector. It was never released, and gave no wrong answer.

## Cause

A busy store makes a spare look only if no mark is under way. A call saw that none was, and then queued for the turn, which a waiting mark had taken meanwhile.
All later calls waited for that look, so seven payments took up to 600 ms in place of 400. The same gap let a call miss that another had just begun a look.

## Fix

One locked step decides, and takes the turn without waiting (`fence.chooseLook`). It costs nothing that we could see.

## Test

That test is unchanged. It failed in 2 of 100 runs before, and in none of 720 after.

## Attack

Only read. Every path releases the turn, and no call skips a look that it had to wait for. A spare look may now be one more than is needed.
