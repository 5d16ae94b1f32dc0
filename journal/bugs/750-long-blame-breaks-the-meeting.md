# 750. After long blame, groups miss one another again

Partly mended. 2027-01-08. No answer was wrong.

## How it showed

In a review. All five sites lost the shards' votes for about a minute, in which each group also lost a leader. Once three sites were sound, payments waited for over 10 s in one of ten seeds, and for 7 to 9 s in five more.

## Cause

The cure of [bug 685](685-groups-move-out-of-step.md) names each site for 2.5 s, which must be longer than a blamed leader is kept. But that time doubled after ten changes, up to 5 s.
Groups then skipped every second site, each at its own moments, and stayed at a faulty one for 5 s.

## Fix

A blamed leader is kept for two seconds, however many changes there have been. That alone failed `TestTheLeadGoesRoundSlowlyWhileNoShardGetsOrders`, which allows twelve changes in the second minute.
So after a minute of changes, groups skip every second turn, and all skip the same ones. `TestGroupsMeetHoweverLongTheyHaveBlamedOneAnother` has the ten seeds.

## What is left

After a fault at three or more sites that has lasted over a minute, the two that stay faulty may be named one after the other, for 5 s each. Payments can then wait for a little over 10 s.
No order of the sites avoids that with twelve changes a minute. On slow disks a leader is still kept for longer than a turn, and we have not tried those with this fault.

`TestGroupsMeetInTimeAfterMinutesOfBlame` shows the first, and is expected to fail. With twelve changes a minute, two turns in a row last ten seconds on average, and any two sites may be the faulty ones.
[Bug 1340](1340-groups-miss-their-turns.md) mends the second.

## A second reading

The calculation holds, for uneven turns too. Any ten seconds, less the 0.7 s that a payment needs, must see three sites, which takes 13 changes a minute.
But twelve is only a test's limit, and ten seconds are promised. So this is a choice, and no floor of every system.
We built groups that never skip a turn, which names a sound site within 5 s. `TestTheLeadGoesRoundSlowlyWhileNoShardGetsOrders` then counts 24 changes, and fails. No test as strict could replace it, so we did not keep that.
