# 1129. Open faults of the status, the limits and slow networks

Open. 2027-01-09. These are from earlier reviews, by their ids in the list of bugs at 1bac1a95. No cure has been built for any. The tests need `-tags findings`, and fail.

| id | what happens | where it stands |
|---|---|---|
| K74 | A first dial fails if the saved address refuses, and the name server takes over 100 ms. | For those 100 ms this looks like a stopped node beside a dead name server, where `TestADialWithASavedAddress` requires the dial to fail by then. So one of the two must give way. The next dial has the new address. `TestAFirstDialFindsAMovedHostThoughItsOldAddressRefuses` shows it. |
| K45, K130 | New coins can still be made under a replaced coin key. | A payment's signatures cover its outputs' key versions, so a validator can only take it or refuse it. Refusing would stop every wallet of the first release, against U6, and every earlier order and reservation. `TestNoNewCoinIsMadeUnderAReplacedCoinKey` shows it. |
| K48, K49, K50, and the free coins of K46 | See [the known issues](../../docs/known-issues.md). | We had no time for these, and they have no tests. |
