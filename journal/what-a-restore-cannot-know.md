# What a restore cannot know

2027-01-09. A second reader found that the proof holds for a silent provider, and refuted it for a false claim. All the rest has cures that are still to be built.

## Payments that nobody claims

Take two runs that agree up to the backup's end. In one a payment is then confirmed, and in the other it is rejected. All disks that had the outcome are destroyed.
If the provider is silent, the restore has the same input in both. So it is wrong in one.
Only waiting for the backup before each confirmation would avoid that, and would make the backup a sixth replica whose loss stops payments.
`TestARestoreLosesNoPaymentOfASilentProvider` shows it. A capture that nobody claims, against a reclaim that is claimed, is the same case.

## A false claim

I first argued the same of a provider that claims the payment in both runs. That holds only for today's claims. If each confirmation carried the sites' signatures, and a claim had to show them, nobody could claim a rejected payment.

## A succession that nobody claims

The build could demand the present issuer's address, as it does the supply. That stops every restore by the released manual, since any of them might lack a first succession.
`TestABuildNoticesALostSuccession` shows the loss. [A claimed one](bugs/1045-build-drops-a-claimed-succession.md) now stops the build.

## The time, if a coordinator's log may lack its end

The new time must be past every expiry that the old cluster admitted, so it needs a bound on when that ended. A clock that is a year ahead looks like a restore a year later.
The times in claims and records give no such bound: the cluster may have run on after either. The cure is to let the new cluster's first three clocks end the lost span, which needs a new level.
`TestAClockThatIsAheadDoesNotSetARestoredClustersTime` shows it.

The lead of one window [ends deadlines early](bugs/1300-time-locks-after-a-restore.md).

Taking the time from complete logs [was built, and undone](bugs/1046-build-is-dated-ahead.md).
