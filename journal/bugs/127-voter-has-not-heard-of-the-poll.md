# 127. A sound voter that has not heard of a poll passes over a newer log, and a committed entry is lost

Mended. 2027-01-05.

## How it showed

A second reader scripted it, with only two faulty sites. Sites a, b and d hold an entry, and d's disk goes back. Both c and d are cut off from a and b, which only e hears, and e is still catching up.
The leader pauses for a second, d polls, and e misses the heartbeats that say so. Then c wins with the votes of d and e, and overwrites the entry. All 10 seeds failed.

## Cause

The fix of [bug 102](102-poll-gives-up-on-a-sound-holder.md) had a replica that has recovered wait for a newer log only while it heard of a poll. But that voter may be the only sound one, so its care must not depend on news from a faulty one.

## Fix

It now keeps the rule in every election. As before it is free of the rule if a majority has recovered and lacks the newer log, which is so in any election that needs no poll. Their word counts only if it is from the candidate's term.
It also waits, for up to two seconds, for a peer that is still in the term of the last entries when others have moved on, since that peer may yet be sent more.

We first had it wait for every peer whose answer was from an earlier term. One site that kept restarting, and so raising the term, and another that was late then stopped the group, in 1 of 1,600 random runs.

## Tests

`TestARecoveredReplicaWaitsForAHolderThoughItHasNotHeardOfThePoll` is the script, and the planted bug is `voter-waits-only-if-it-hears-the-poll`.
One assertion of `TestARecoveredReplicaWaitsForANewerLogOnlyIfAPollMayHaveForgottenIt` demanded the wrong rule, and [has been reversed](../changed-tests.md).

## Cost

A voter that hears a newer log, and does not hear a third replica that lacks it, now refuses an older candidate that plain Raft would accept. No message or format changes.

## Attack

The second reader wrote random episodes for this. An entry is at three sites. Two sites go back, and lose any kind of frame on any link, with a change whenever a replica polls or stands. The other three always get each other's heartbeats,
but may get no entries, pause, resign or restart. Before the fix, 3 of 4,000 lost the entry. With it, none of 3,000 did, nor any of 14,000 with a first form of it.
In 400 elections after lost sites or a power cut, the wider rule delayed no leader on quick disks.
