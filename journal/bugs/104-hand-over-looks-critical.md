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

Each election has a second of its own. The term of the group's last committed entry tells one election from the next. Three are waited out for each group, so the asking ends.
It ends at once when two surveys in a row find something else that is critical.

## Tests

`TestHandOversOfOneGroupAfterAnotherAreNotCritical` scripts the case, and failed before. The first case showed only once, and was not run again.
`TestEachElectionIsWaitedOutButNoOutageIs` has the two gaps that the attack found.
Both tests were later run with the older loops put back. Both fail with the loop from before the fix, and the second alone fails with that of the first fix.

## Cost

While leaders change, the status may take a second longer for each change.

## Attack

A second reader attacked the fix by reading only. It covers the case that showed. A group that stays without a leader is still reported, and the loop ends, since each group gets its second only once. It left two gaps, which are now mended.

- A group's time was not forgotten when it found a leader. If the status was still asking because of another group, and the first handed over again a second or more later, that was reported as critical at once.
  So was a group that two slow surveys in a row each caught in a different hand-over. Both take two changes of leader in one group during one status.
- A real outage of another kind, such as a lost majority, was reported only when the asking ended. That could take a second and a survey or two for each group that changes its leader in turn.

Another reader ran the mended status without pause, twice at once, on real processes, while the leading site was restarted ten times with SIGTERM, node by node or all together. None of 179 answers was critical, and the slowest took 2.3 s.
Six said "Some payments are being refused", which is only degraded. A shard that then really lost its majority was reported as critical after 2.1 s if its replicas were killed, and 6.0 s if they were frozen.
