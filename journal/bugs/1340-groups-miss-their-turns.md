# 1340. A wrong clock or slow disks keep groups from moving together

Mended. 2027-01-09. K90, and half of K138. No answer was wrong.

## How it showed

Reviews of [bug 685](685-groups-move-out-of-step.md) and [bug 750](750-long-blame-breaks-the-meeting.md) suspected three faults, and a test showed each.

- With three sites up, one slow clock chose the site at which a group was to meet the others.
- On slow disks a leader is kept for longer than a site is named, so groups moved in different turns.
- A leader whose time of day had stopped never returned to the preferred site.

## Cause

The meeting went by the time that three clocks have reached, which of three is the slowest. The return went by the leader's own clock.

## Fix

Both go by the median of the clocks that a replica hears. On slow disks a site is named for as many turns as outlast a leader, rounded up to a power of two.

## Tests

`TestOneWrongClockOfThreeDoesNotNameTheSiteAtWhichGroupsMeet`, `TestOnSlowDisksASiteIsNamedForAsLongAsALeaderIsKept` and `TestALeaderWhoseClockHasStoppedReturnsToThePreferredSite`.
The first two test one replica's choice, and not a whole cluster.

## Cost

On slow disks a faulty site is named for longer too.

## Attack

A second reader read the change, and found nothing.
