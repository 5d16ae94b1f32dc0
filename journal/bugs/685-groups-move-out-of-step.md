# 685. Groups that blame one another go round the sites out of step

Mended. 2027-01-08. No answer was wrong.

## How it showed

At 04dc3138, seed 154124216934547 with `--with lose-any-kind-of-frame,lose-one-kind-of-frame,lose-one-size-of-frame` left two sites losing the shards' votes. Five groups changed leaders some forty times in 17 s, and a payment waited 10.4 s.

## Cause

We argued that a few moves reach a sound site, since at most two are faulty. That holds for one group. But a leader at a faulty site blames the sound leaders of other groups, which then move on.
So the moves end only when all groups are at sound sites together. Each chose by its own ranking and history, so that was a matter of chance. Gathered groups mostly move in step, and spread ones do not.

## Fix

From its third change in a row, a leader that is blamed hands over to the site that the time of day names, or stays if that is its own. Each site is named for 2.5 s. Groups that were evicted for being late still scatter.

`TestGroupsThatBlameOneAnotherMeetAtASoundSite` has two coordinators and three shards. These are the waits in 120 of its seeds, of which 80 give each group a random ranking.

| the clock names the site | spread: over 10 s | spread: longest | gathered: longest |
|---|---|---|---|
| never | 8 | 33.7 s | 3.6 s |
| from the fourth change | 1 | 12.1 s | 3.6 s |
| **from the third change** | 0 | 7.8 s | 6.1 s |

## Cost

Two of the 40 gathered seeds took about three seconds longer, since a faulty site may be named. Spread groups end at one site, whose link may be too small for them all, until they are evicted or return to their own.
It has run only in the simulator. With only three sites up and one of them on a wrong clock, groups may still miss one another.
