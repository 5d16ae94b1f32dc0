# A second reading of turns and delivery

2027-01-10. By a reader who wrote none of [the fence](one-fence.md) or of [delivery](delivery.md). It covers the changes since a3b41ce9.

## What we read

The turn's rule, the wallet's rounds, its last marks and its open sales; the turns of a shard, and of a restore; parcels, the directory's cache, both ends of the port for providers,
batches of calls, cut-offs and controls; and each changed test of the wallet, the service, lists, the commands and the releases.
Of moves and checkpoints we read only the turns' own file, and we did not read the directory's side in the cluster.

## What we found

| bug | what | state |
|---|---|---|
| [5200](bugs/5200-twin-vouches-for-a-coin.md) | A twin told a payer's bank that it had a coin, with no turn. The latest copy never got it. | mended |
| [5201](bugs/5201-sleep-between-two-marks.md) | A sound store that slept between two marks doubted its sale. | mended |
| [5202](bugs/5202-controls-and-cut-offs-slip-past.md) | A copy from before a freeze or a cut-off went on, a twin closed the books, and a renewed request passed the limit. | mended |
| [5203](bugs/5203-loser-revokes-too-many.md) | A copy that loses revokes sound callers. | open |

5200 and most of 5202 are one kind. The fence lists the acts that need a turn, and delivery, which was written beside it, added three: saying "taken", freezing, and closing the books.
Whoever adds an answer on which a caller will forget or rely on something must ask whether it needs a turn.

## What held

By test:

- A listed provider that answers with a redirect gets no second host called (`TestAProvidersRedirectIsNotFollowed`).
- At the port for providers, every call of the API is not found, even with a provider's credential and a payer's token together (`TestThePortForProvidersHasNoOtherCall`).
- In one `PayMany`, 23 bad calls cost a good one nothing, and its twin in that batch pays no more. We hoped that an error would quote bytes that are not UTF-8, and so spoil the whole response. None does (`TestBadCallsInABatchCostTheGoodOneNothing`).
- Seven spoilt receipts in a delivery are refused, and a good one that is there twice is kept once (`TestBadDeliveriesAreRefusedAndCostTheGoodOneNothing`).
  A receipt whose value is altered is called taken if the true coin is held already. That loses nothing.

By argument alone, we found no two copies that both pay or sell at level 3, beyond [4801](bugs/4801-limits-of-turns.md). We tried a copy from each commit of a round, two copies that are accepted together,
an acceptance before the first look, an owner that is added to a store that has lost, a deposed writer's late answer, and a store of 1952eb96 that was already stale. Its row of the fence keeps its names, so its held payments stay held.

A wrong guess: we took a new owner's row for a copy of the default owner's, freeze and index included. Only the times of doubt are copied.

## The changed tests

Three were laxer than they had to be, and are restored.

- `TestAMarkThatIsOwedIsSentAfterACrash` was deleted, but passes as it stood: the turn is saved, and the next process's look sends it.
- `TestCallsThatWaitTogetherShareAMark` kept its 400 ms when a turn became half as long as a mark. It now has 200.
- `TestSalvageAndTheReceiptsRecoverEverythingAfterOneLostPage` let the pending payment be held after any lost page. Now that is allowed only if the turn or the fence's row is lost.
  We first allowed it only for the turn, and one page of 62 failed: a store that has lost the other row finds its own last marks, and takes them for another copy's. That is safe, and costs the wait for an expiry.

## What we did not try

No real cluster, no PostgreSQL, no load, and no stored release: the machine was full. The wallet's and the service's tests ran against their clusters in memory.
