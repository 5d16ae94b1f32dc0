# 1640. While the archives are away, a lossy leader stays

Mended. 2027-01-09. A second reader of [bug 1091](1091-leader-without-its-archive-stays.md) found it. No answer was wrong.

## Cause

Every replica whose archive was away called itself reluctant, and a leader makes way only for a willing one. So with four or five away, nobody took over from a lossy leader or one that was to move, and the lead did not return to the preferred site.

## Fix

An archive that is away counts against a replica only while a willing peer has its own. Heartbeats tell that by the flag for a replica that may lack some of the archive, which earlier releases read only of learners.

## Cost

A lossy leader that alone has its archive now makes way, and old outcomes get "try again" until its links are well.

## Tests

`TestALossyLeaderMakesWayThoughArchivesAreAway` fails without the fix. The case has not been run again on real processes.
