# 750. After long blame, groups miss one another again

Mended. 2027-01-08. No answer was wrong.

## How it showed

In a review. All five sites lost the shards' votes for about a minute, in which each group also lost a leader. Once three sites were sound, payments waited for over 10 s in one of ten seeds, and for 7 to 9 s in five more.

## Cause

The cure of [bug 685](685-groups-move-out-of-step.md) names each site for 2.5 s, which must be longer than a blamed leader is kept. But that time doubled after ten changes, up to 5 s.
Groups then skipped every second site, each at its own moments, and stayed at a faulty one for 5 s.

## Fix

A blamed leader is kept for two seconds, however many changes there have been. The same seeds of `TestGroupsMeetHoweverLongTheyHaveBlamedOneAnother` wait for 6.1 s at most.

## Cost

While no site can deliver, leaders go on changing every 2.5 s, and not every 5. On slow disks a leader is still kept longer, and we have not tried those with this fault.
