# What a restore cannot know

2027-01-09. A second reader found that the proof holds for a silent provider, and refuted it for a false claim. [Bug 1462](bugs/1462-build-does-not-use-all-its-evidence.md) has since narrowed the succession and the time.

## Payments that nobody claims

Take two runs that agree up to the backup's end. In one a payment is then confirmed, and in the other it is rejected. All disks that had the outcome are destroyed.
If the provider is silent, the restore has the same input in both. So it is wrong in one.
Only waiting for the backup before each confirmation would avoid that, and would make the backup a sixth replica whose loss stops payments.
`TestARestoreLosesNoPaymentOfASilentProvider` shows it. A capture that nobody claims, against a reclaim that is claimed, is the same case.

## A false claim

I first argued the same of a provider that claims the payment in both runs. That holds only for today's claims. If each confirmation carried the sites' signatures, and a claim had to show them, nobody could claim a rejected payment.

But we promise that true claims in the documented text lose nothing, and released clients, which must go on working, keep no signatures. So a restore must redo a claim that has none, and a liar would send just that.
Take two runs in which a provider signs two payments of one coin, and claims the second. That was confirmed in one run, and rejected in the other. The restore has the same input in both.
Signatures could only prove some true claims, which are redone anyway. `TestAFalseClaimRevivesNoRejectedPayment` shows it. If anyone claims the first payment, neither is redone until the operator chooses.

## A succession that nobody claims

Nothing in the build's input shows it. So every build demands the present issuer's address, as it does the supply ([1045](bugs/1045-build-drops-a-claimed-succession.md)).
That was first built and dropped, since it refuses the command in the manual of 1bac1a95. A wrong ledger is worse than a refused command.

## The time, if a coordinator's log may lack its end

The new time must be past every expiry that the old cluster admitted, so it needs a bound on when that ended. A clock that is a year ahead looks like a restore a year later.
The times in claims and records give no such bound: the cluster may have run on after either. The cure is to let the new cluster's first three clocks end the lost span, which needs a new level.
The new hosts now [outvote a clock that is ahead](bugs/1720-restored-time-is-ahead.md). `TestAClockThatIsBehindCallsNoLostPaymentExpired` shows what is left.

Taking the time from complete logs [was built, and undone](bugs/1046-build-is-dated-ahead.md).
