# 104. The status can be critical during a routine hand-over

Mended. 2027-01-05.

## How it showed

The outside check ran `go run ./independent --plan links,late --rate 600 --duration 2m` at `81adfa3`, with seed 930025. Twelve seconds after the last fault had ended,
the groups were handing the lead back to the preferred site, one at a time. One `kestrel status` ran for 3.2 s, met the hand-over of `shard-0`, and ended 42 ms into that of `shard-2`.
It said "Some or all payments cannot settle. No leader in shard-2". That group had a leader again 80 ms later, and about 700 payments were confirmed in each of those seconds.
It was seen once in all the runs. This breaks P49 of [the promises](../promises.md).

## Cause

The status asks again for a second when a group has a majority but no leader. That was one second for all groups together, and a survey with test payments can take longer.
So the first hand-over used it up, and the second was reported at once. We infer this from the times in the log.

## Fix

Each group has a second of its own.

## Tests

`TestHandOversOfOneGroupAfterAnotherAreNotCritical` scripts the case, and failed before. The first case showed only once, and was not run again.

## Cost

While one group after another changes its leader, the status may take a second longer for each.

## Attack

A second reader attacked the fix by reading only. It covers the case that showed. A group that stays without a leader is still reported, and the loop ends, since each group gets its second only once. Two gaps are left.

- A group's time is not forgotten when it finds a leader. If the status is still asking because of another group, and the first hands over again a second or more later, that is reported as critical at once.
  So is a group that two slow surveys in a row each catch in a different hand-over. Both take two changes of leader in one group during one status.
- A real outage of another kind, such as a lost majority, is reported only when the asking ends. That can now take a second and a survey or two for each group that changes its leader in turn.
