# 1091. A leader whose archive is away does not hand over

Mended. 2027-01-09. It is K65, which a review of the documents listed.

## How it shows

Only the leader answers for old outcomes. Without its archive it says "try again" for good, though four sites could answer. `TestALeaderWhoseArchiveIsAwayMakesWay` shows it.

## The attempt

The leader blamed itself whenever such a read failed. One old outcome was then asked for each second, for ten simulated minutes.

| archives away | answered | changes of leader |
|---|---|---|
| the preferred site's | 590 of 599 | 9 |
| all five | 0 of 599 | 133 |

That passes the test, but lets any provider's question pause payments every few seconds when no hand-over can help. So it was not kept.

## Fix

Every replica reads one byte of a volume every 3 s. While that finds the archive away, it is reluctant to lead, as one that lacks files is. Heartbeats already say that, and a leader makes way only for a fitter one.
The test above now passes. `TestAnArchiveThatIsAwayGivesTryAgainAndIsNotFetched` now takes all five archives away, and checks that no leader changes.

## Cost

That read. While the preferred site's archive is away, it holds back the return of the other groups' leaders, as any unfit replica there does.

## Attack

A second reader's report: "Ran on real processes, built with shorter volumes. Taking all five archives away cost one change of leader, and a leader that then lost 15% of its packets stayed for all 30 s in two runs, where without the fix it handed over in 2 s; payments went on, and at 25% it was evicted in 3 s. By reading, each probe also drops a whole volume from the page cache."

[Bug 1640](1640-away-archives-hide-a-lossy-leader.md) mends the lossy leader.
