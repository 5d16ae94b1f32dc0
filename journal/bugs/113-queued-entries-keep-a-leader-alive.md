# 113. Entries that wait in a queue keep a leader alive that has stepped down, and nobody is elected

Mended. 2027-01-05.

## How it showed

Seed 30000129 of the simulator, at 845d15c, was listed under [bug 88](88-failing-seeds.md). The map's entries of 30 kB had filled its leader's link of 1.2 MB a second. That leader stepped down, and none was elected for 45 s.
We had put it down to bug 62. A replay with each replica's state printed showed that no replica ever stood, and that the followers' logs were still growing, by an entry every few seconds.

## Cause

Any entry from a term's leader counted as a sign that it was alive. Its heartbeat said that it had stepped down, but the next entry out of its queue made it the leader again, and no later heartbeat undid that.
So the followers ignored every pre-vote for as long as the queue lasted. The transport drops a frame that has waited for three seconds, so on real links that is those seconds and whatever the kernel holds. That run's links dropped nothing.

## Fix

A replica that has made an entry of a term, and says in that term that it does not lead, will never lead in it again. Its entries are now ignored. If the next leader needs them, it is offered them.

## Tests

`TestEntriesOfALeaderThatHasSteppedDownPutOffNoElection` has the seed's sizes, links and losses. It had no leader after three seconds, and now has one in about 300 ms. It has a planted bug.
The seed replays only at its own commit, and was not run there with the fix.

## Cost

None.

## Attack

A second reader ran the random forms of [bug 102](102-poll-gives-up-on-a-sound-holder.md#attack) again with this change, in which leaders behind thin links step down all the time. No stall that we traced came from it. No attack was aimed at the rule itself.
