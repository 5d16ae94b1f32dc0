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

Not yet made.
