# 2080. While every archive is away, the lead goes round without end

Mended. 2027-01-09. An outside test of the core found it on real processes. The fix of [bug 1640](1640-away-archives-hide-a-lossy-leader.md) had caused it. No answer was wrong.

## How it showed

With no running replica of a coordinator able to read its archive, the leader changed every 80 ms, and no payment settled until an archive was back (F13).

## Cause

A replica said that its archive was away only while it had a leader. So in each election the losers seemed to have their archives. The winner knew that it had not, and handed over, which began the next election.

## Fix

A voter says so whether or not it has a leader. Learners still do not, since it would hold up their promotion.

The other parts of a replica's fitness were read for the same mistake. None makes a replica fitter for lacking a leader.

## Cost

None.

## Tests

`TestAnElectionEndsThoughEveryArchiveIsAway` fails without the fix. In the outside test, with all archives missing for 12 s, the longest wait is now 0.5 s.

## Attack

On real processes, with every archive away: leaders were killed, silenced, paused and made to lose large packets, and coordinators were restarted by turns and all at once. Two replicas were also wiped while the other three archives were away. No payment waited over 1.5 s, and the record held. An archive that hangs was not tried.
