# 121. A replica whose disk has gone back votes twice in one term, and two leaders commit

Mended. 2027-01-05.

## How it showed

A second reader scripted it, with only two faulty sites. Of what b and c send to the others, only b's pre-votes arrive, so the two get two terms ahead, and c votes for b there. Then b is cut off, and c's disk goes back.
Its poll elects a in that very term. When b returns it gets one more vote, and leads too. All 20 seeds failed.

## Cause

A poll raises the term once, to its fence, and votes only in later terms. That assumes that a forgotten vote is at most one term beyond some sound site. But a pre-vote for any later term was granted without leaving a trace at the voter.

## Fix

A voter that considers a pre-vote first moves on to the candidate's term, as any heartbeat of the candidate's would have made it do. It answers only once that term is on its disk.
So three sites have saved the term before any in which a vote is cast, one of them is sound, and the fence reaches the vote. The comment on package `rejoin` has the argument.

## Tests

`TestAForgottenVoteElectsNoSecondLeader` is the script, and `TestAPreVoteIsGrantedOnlyOnceTheCandidatesTermIsSaved` holds the wait for the disk. Each has a planted bug.

## Cost

An election that follows an eviction or a failed round waits for one more write at its voters. One that follows a silent leader does not. No message or format changes.

## Attack

The second reader's random runs under [bug 127](127-voter-has-not-heard-of-the-poll.md#attack) found no second leader, but they had not found this bug either. In 400 elections with syncs of 20 to 700 ms, the further write cost nothing
that could be measured up to 300 ms. With 700 ms, a group took 4.3 s to return from a power cut, where it had taken 3.4.

The argument has one loose end, which was only read. It needs the poll to learn the sound granter's term before it sets its fence. If the replica that polls is cut off from that granter, it learns the term only from the other sound sites.
So the granter's heartbeats must also have failed to reach those until the fence was set, and they must then have elected nobody until the poll's two seconds were over. We found no script for that in which the granter was not a third faulty site.
