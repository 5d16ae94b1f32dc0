# 5202. Freezes, limits and cut-offs slip past their checks

Mended. 2027-01-10. Found by [a second reading](../turns-second-reading.md).

| what happened | the fix | test |
|---|---|---|
| `SetControls` and `CutOff` answered before any turn, so a copy from before them was not stale. It could pay from a frozen owner, or give a cut-off's name to another moment. | `SetControls` must win a turn, and `CutOff` tries for one. | `TestACopyThatLacksAFreezeOrACutOffIsStaleOnceThatIsAnswered` |
| A running twin gave a cut-off that lacked the other copy's payments, even when its own turn then showed it to be stale. | `CutOff` looks first. | `TestARunningTwinClosesNoBooks` |
| A request that had expired was made again though it would pass the owner's limit, so a customer could pay what would not be taken. | The limit is checked there too. | `TestARequestThatWouldPassTheLimitIsNotRenewed` |

A bank must be able to close its books in an outage, so `CutOff` goes on if the cluster does not answer. Like any read, it then shows what its copy has.
