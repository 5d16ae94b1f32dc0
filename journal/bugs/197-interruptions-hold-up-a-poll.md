# 197. Beside two silent sites, a poll that keeps being interrupted does not end

Partly mended. 2027-01-06.

## How it showed

A tester who attacked the fix for [bug 183](183-interrupted-poll-passes-over-a-far-holder.md) found it. Sites a and b have vanished, and c restarts. With round trips of 0.3 s and 5% loss, c voted after 18 to 26 s, where before that fix it took 7 to 13.
With 7% loss, or with d cut off for one second in five, two groups of three had no leader in 35 s. No answer was wrong.

## Cause

Each time that one of the two answers was a second old, the five seconds for the silent sites began again, without bound.

## Fix

Once two peers have answered for ten seconds in all, falling out of touch no longer renews the wait. In the test the group commits again after 14.5 s.

## Tests

`TestAPollEndsThoughItKeepsBeingInterrupted` fails without the fix. `TestAPollThatKeepsBeingInterruptedEndsWithinTenSeconds` shows what is left, and is expected to fail.

## Cost

A holder that has not been heard in those ten seconds gets no more time after a later interruption.

**The bound does not mend the slowness on a lossy network.** With round trips of 0.3 s and 5% loss, the three groups took 21, 30 and 32 s in our one run on a busy machine, and 18 to 26 s for a tester.
Before the fix for bug 183 they took 7 to 13 s. With d cut off for one second in five they take 17 s, and took 6.
We keep the fix for bug 183 all the same, since that bug lost a confirmed payment. A shorter bound would bring a part of it back.

## Attack

Not yet made.
