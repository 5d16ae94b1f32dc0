# 94. Beside two faulty sites, the other three sometimes take over 10 s

Partly mended. 2027-01-05.

## How it showed

In sweeps of the simulator, a few seeds in ten thousand had a doubt of 10 to 19 s after three sites had been healed. The last were seed 20000884 at 3704343, with just over 10 s,
and seed 4000341 at 5676ff6, with 10.7 s. Those commits are not in this history, so neither seed can be replayed. Seed 30020519 shows it at 23a31af, with 12.6 s.

## Cause

Site b of that seed had a very slow disk, and also lost frames of over 1,801 bytes. We first blamed the lost frames, but the trace shows that the late payment had reached its leader.
The cause was [patience](../who-leads.md#patience-does-not-simply-double). That coordinator had lost three leaders just before the healing, so its followers excused any delay in the log of the next, for 30 s.
That was the one at site b. Its log stood still for three seconds at a time, and the payment needed several entries.

Patience assumes that only two sites are faulty, so that the lateness of a third leader must come from the load. That is untrue just after faults have moved from some sites to others.

## Fix

Too much work makes a queue, but one that moves. So patience no longer excuses a leader that has entries waiting, and applies none of them for a second longer than two commits would take its follower.
With only that change, seed 30020519 at 23a31af passes, and its longest doubt is 2.8 s.

The site that loses frames a little larger than a padded heartbeat was a real hole too. [Bug 72](72-leader-that-cannot-serve.md#the-second-half-a-leader-that-answers-some-requests) closes it:
such a leader is replaced, and passes over a successor with the same fault. Bugs 64, 65 and 67 were earlier causes.

## What is left, and what to do

Each faulty site may still lead each group once, at a cost of two or three seconds, and the steps of a coordinator and of its shards follow one another. With sites that lose only some sizes or kinds of frame, those can add up to over ten seconds.
Of 1,500 random forms of lost sizes, 8 took 10.2 to 12.6 s. Of 200 seeds from 7300000, `--with lose-one-size-of-frame --with lose-any-kind-of-frame`, seed 7300038 took 10.6 s at 7fb9584.
In twelve seeds of the test below, which is the worst form that we know, a payment took 10.8 to 20.2 s.
A blamed shard could try its successor with a large frame first, which would save one step. We have not built that.

You would see several changes of leader in a row, and payments that wait for 10 to 20 s. No answer is wrong. Keep sending them, and stop the nodes at the two faulty sites.

A third leader whose log is slow but keeps moving is still kept for up to 30 s, unless it is blamed for delivering too little.
[Bug 88](88-failing-seeds.md) has the sweeps.

## Tests

`TestPatienceDoesNotKeepALeaderWhoseDiskTakesSeconds`, with the planted bug `patience-excuses-a-log-that-stands-still`, and `TestTheLeadPassesOverASiteThatLosesTheSameRequests`.
`TestALargePaymentSettlesInTimeBesideTwoSitesThatLoseDifferentSizes` shows what is left, and is expected to fail.

## Cost

If every leader's log stands still for over a second at a time, and no follower is as slow, the lead now keeps changing, where it used to rest after two changes.

## Attack

The 200 runs with two slow sites in [bug 93](93-chain-of-evictions.md#attack) had no wait over 3.7 s. Nobody has attacked the new rule with a load under which every leader's log stands still.
