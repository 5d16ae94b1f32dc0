# 197. Beside two silent sites, a poll that keeps being interrupted does not end

Fixed on 2027-01-08, by [anchors](../anchors.md). The sections before the last describe the state at `bccdaaf2`.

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

A tester attacked it on real processes at `6b063b81`. Every poll ended, but later than before the fix for bug 183. The times are those in which c's three groups recovered, from one or two runs each on a busy machine.

| Fault, beside two vanished sites | With the bound | Before the fix for bug 183 |
|---|---|---|
| round trips of 0.3 s, 5% loss | 9 to 26 s | 10 to 13 s |
| round trips of 0.3 s, 7% loss | 20 to 28 s | 8 to 14 s |
| round trips of 0.6 s, 2% loss | 13 to 27 s | 9 to 14 s |
| d cut off for one second in five | 17 to 18 s | 6 s |

With d paused for 1.5 s in five they took 16 s, and with no further fault under 6 s. In the three runs with 5% or 7% loss, the one mint that was tried afterwards failed, as it did with 5% loss before the fix for bug 183.

A second tester tried `f5d63e55`, with a reset between c and d every 4 s. A mint was confirmed after 10.6 s beside two vanished sites, and after 8.8 s beside two frozen ones. The runs with loss were not made again.
The runs that looked for a lost mint are in [bug 196](196-reset-during-a-poll-passes-over-a-far-holder.md). None was aimed at the cost above, a holder that is first heard after the ten seconds of interruptions.

## 2027-01-08

Nothing waits for silent sites any longer. `TestARestartEndsThoughItKeepsBeingInterrupted` passes with a limit of ten seconds, and durable anchors. A mere kill needs none. We did not repeat the runs with packet loss.
