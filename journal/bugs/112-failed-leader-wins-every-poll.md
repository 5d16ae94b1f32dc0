# 112. A leader that can commit nothing wins every election, while another site loads

Mended. 2027-01-05.

## How it showed

A second reader had the leader's site lose the log's lane, while the next site in the ranking was loading its data, and the three sound sites restarted.
The faulty leader won every election, and nothing committed for as long as the load lasted. That happened in 20 of 20 seeds, and for ever if the loading site's disk hung.

## Cause

A replica that has just started waits five turns for a better-ranked site that is still loading, so that a group which is starting up need not hand over to that site later.
It did so in every election. The leader that had failed had not restarted, and so did not wait. Though its turn was meant to be the last, it always stood first.

## Fix

A replica waits for a loading site only until it has seen a leader.

## Tests

`TestALeaderWithoutTheLogsLaneDoesNotWinEveryPoll` fails without the fix. The planted bug is `every-election-waits-for-a-loading-site`.

## Cost

If a starting group's first leader fails at once, the next may not be at the preferred site, which costs a hand-over later.

## Attack

The second reader who found it ran 1,200 random forms again, with two faulty sites and restarts at the others. The two that had stalled in this way now go on, and no other does so.
What is still slow in those runs is the cost of [bug 102](102-poll-gives-up-on-a-sound-holder.md#attack).
