# 104. The status can be critical during a routine hand-over

Open. 2027-01-05.

## How it showed

The outside check ran `go run ./independent --plan links,late --rate 600 --duration 2m` at `81adfa3`, with seed 930025. Twelve seconds after the last fault had ended,
the groups were handing the lead back to the preferred site, one at a time. One `kestrel status` ran for 3.2 s, met the hand-over of `shard-0`, and ended 42 ms into that of `shard-2`.
It said "Some or all payments cannot settle. No leader in shard-2". That group had a leader again 80 ms later, and about 700 payments were confirmed in each of those seconds.
It was seen once in all the runs. This breaks P49 of [the promises](../promises.md).

## Cause

Not found. [The reference](../../docs/reference/status.md) says that the status asks again for a second when a group has a majority but no leader. This one did not,
so that second may have been used up by the earlier hand-over.

## Fix

None has been tried.

## What a user would see, and what to do

A single critical status, with exit code 1, soon after a site has returned. The money and the payments are not affected. Ask again before you act on "No leader".

## Tests

Rule 15 of `independent/` catches it when it happens. There is no test yet that shows it every time.

## Cost

None.

## Attack

Not yet made.
