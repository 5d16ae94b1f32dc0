# 1431. A step of the host's clock makes a store stale, or ends its marks

Mended. 2027-01-09. An outside test of the clients found it.

## How it showed

A slow clock was put right by two hours. After a look in the next seconds, the store took its own marks for a later copy's. After a sale in those seconds, it left no mark for two hours.

## Cause

Until the client follows the step, the wallet's idea of the cluster's time is wrong, and it saved places that followed from that.

## Fix

A look moves on only past expiries that the cluster has decided, and never goes back. Before the first mark at an expiry, the store asks the cluster whether that time is near.

## Tests

`TestAClockThatStepsNeitherEndsTheMarksNorMakesTheStoreStale`.

## Cost

One more question in each half window that has a mark. A payment that is made in those seconds still gets an expiry that is far ahead, and waits until then unless it is cancelled.

## Attack

A second tester made a store under a fast clock, and copied it before its first call. The copy misses the marks from before the time at which it thinks that it was made.
Any later mark shows the copy. Looking back a day would narrow it, and by our sums cost every new store's first call six seconds.

## A later fix

A new store saves its host's boot and uptime. Its first look begins at its making only if the cluster's time, less the uptime since, agrees with that date. Otherwise it covers all 35 days, and saves where it began.
The tests are in `wallet/uptime_linux_test.go`. The cost is up to 100 s, once, for a store that is first used after a reboot, on another host, or was made under a clock that was over a minute wrong.
Hosts with no `/proc` still go by their clocks. We could not run one.

## The cure

2027-01-10. A host that gives no uptime now counts as one that has rebooted, so a new store's first look there covers all 35 days. That takes up to 100 s, once.
`TestACopyThatWasMadeUnderAFastClockWithNoUptimeDoesNotSellTwice` stands in for such a host.

A store from before there were marks still looks back only to a day before its last line. The full look would hold up every such wallet at its upgrade.

## Attack on the cure

The test fails on the old code. A second reader saw no flaw in the cure.
An old copy of a store from before marks can still miss them, if its last line was written under a clock that was over a day fast. The known issues list that.
