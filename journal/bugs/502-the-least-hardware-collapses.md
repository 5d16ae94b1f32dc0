# 502. The least hardware that `init` accepts collapses under faults, and its audit never ends

Mended. 2027-01-08. No answer was wrong.

## How it showed

[Run 3](../runs/full-size.md) had two 8-core machines at each site, without IFMA. It carried the peak in calm. Under a fault every 25 s, 22.5 million of 89 million payments took over two seconds, and 2.4 million were given up after 45 s.
One machine was only half as fast as the others.

## Cause

`init` allows nothing for an audit, which took 17 more cores there, beside the 24 of the payments. A scheduled audit began with the first fault, and waits reached 5.4 s before that fault had taken hold.

An audit starts again whenever the first coordinator changes leader. Fourteen numbers were used up and none finished, so the trouble kept the audit going, and the audit the trouble.
Without the audit, the machines may still have been too few. That has not been run.

## The mend

A validator now reads at a quarter of the rate while its oldest payment has waited over half a second (`TestAnAuditSlowsDownWhilePaymentsAreLateAndStillEnds`).
In run 4, on three machines a site, `two-sites` and `partial-cut` kept two seconds during an audit. That audit had not finished after 97 s, when every node was killed.

The shards keep their views through a change of leader, and it was the new leader that told them to drop those. Now an auditor says which audit it is reading, and a new leader lets that one go on
(`TestAnAuditGoesOnThroughChangesOfLeader`). After five seconds without progress the auditor stops saying so, and gets a new number (`TestANewLeaderStartsAfreshIfTheViewsAreGone`).
No cut rests on this, since shards end their own views when a range changes owner. A new caller who reaches the new leader first still begins the next audit, which the earlier callers join.
To prevent that, every audit after an election would have to wait two seconds.

`init` now [counts an audit and keeps more cores spare](../sizing.md#room-for-a-backlog-and-an-audit), so it refuses that layout (`TestThePeakNeedsThreeHostsOfEightCoresAtEachSite`). Run 3 has not been repeated.
