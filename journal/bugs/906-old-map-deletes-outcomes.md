# 906. A coordinator with an old copy of the map deletes outcomes

Mended. 2027-01-09.

## How it showed

An outside test of disks lengthened the retention, and restarted one coordinator with its earlier `map.json`. A node that cannot save its copy has the same file. That replica led before it had learned the map, and all five sites deleted outcomes by the old period.

## Cause

The retention is in the map, and a leader took its own copy for current.

## Fix

A node shows its coordinator the retention only while the copy is known to be current: three sites have answered since the start, and the map's replicas had a leader at the last two looks, a second apart.
The test is `TestAnOldCopyOfTheMapDeletesNoOutcome`.

Logging the period in each coordinator group would also do, and needs a new level.

## Cost

Nothing is deleted while a leader cannot reach the map, or for two seconds after its start. With a retention, each coordinator replica asks the map's five replicas once a second.

## Attack

The first script holds. A tester then paused three replicas while the period was lengthened, and the leader deleted what had come of age meanwhile. Any pause of over 2 s now counts as no time,
as `TestALeaderPrunesNothingForTheTimeThatItWasPaused` and `TestAShortPauseDoesNotCountTowardsTheRetention` show. A first version went by the gaps between entries, and so missed pauses of under 20 s.
Like any leader, it goes on by the old period for the second or two until it hears of the new one. So outcomes are now kept 4 s longer than the period, and what it deletes meanwhile was due before the change (`TestALongerRetentionHoldsThoughTheLeaderHearsOfItLate`).

A second reader's report: "Ran it once, cutting the leader off from all admin ports just before the retention was lengthened. Nothing that came of age after the change was deleted."
