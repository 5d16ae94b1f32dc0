# 1129. Open faults of the status, the limits and slow networks

Superseded. 2027-01-09. These were left from earlier reviews, and each now has a page of its own. The ids are those of the list of bugs at 1bac1a95.

| id | what happens | where it stands |
|---|---|---|
| K74 | A first dial fails if the saved address refuses, and the name server takes over 100 ms. | Mended: [1388](1388-client-clock-and-addresses.md). |
| K45, K130 | New coins can still be made under a replaced coin key. | Mended in part: [1382](1382-coins-under-a-replaced-key.md). A payment's signatures cover its outputs' key versions, so a validator can only take it or refuse it. |
| K46, K48, K49, K50 | Floods. | Mended in part: [1127](1127-restart-renews-the-ration.md), [1385](1385-one-caller-fills-a-small-validator.md), [1383](1383-flood-from-many-addresses.md) and [1386](1386-forgeries-double-the-cost.md). |

## Tests

- K74: `TestAFirstDialFindsAMovedHostThoughItsOldAddressRefuses` and `TestACommandsFirstDialFindsAMovedHostThoughItsOldAddressRefuses`.
- The coin key: `TestNoNewCoinIsMadeUnderAReplacedCoinKey`.
- Floods: `TestARestartGrantsNoFreshRation`, `TestOneCallerCannotUseUpASmallValidatorsMemory`, `TestAFloodFromManyAddressesDisplacesNoProvider` and `TestOnlyAProvidersFirstForgeryGetsAmongOthersSignatures`.
- What is left of floods, as expected failures: `TestAProviderCannotFillTheShardsTwoCoinsAtATime` and `TestRareForgeriesLeaveOtherSignaturesTheirEquations`.
