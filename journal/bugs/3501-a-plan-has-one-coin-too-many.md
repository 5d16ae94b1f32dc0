# 3501. A restore's plan has one coin more than the cluster had

Not a bug. 2027-01-10. A tester of 1952eb96 saw it in seven of about 400 plans whose logs were cut early.

## Cause

A load that is stopped leaves its last payments unanswered. The cluster settles them, but their client never hears of it, and so never claims them as confirmed.
If the logs are cut before them, nothing proves them, and the restore leaves them out. One that had merged two coins into one leaves a coin more. The supply is the same.

## How we know

The tester's script was not kept, so we ran its like: 200 payments a second with rivals, spent coins and short expiries, on real processes, stopped by SIGTERM. We asked the cluster for every outcome afterwards.
We then planned with all claims, and with `--end-before` at every record, at every run of log, and at 40 pairs of runs. Each plan's ledger was compared with the cluster's coin by coin, and not by the count.

| run | payments | settled, but never answered | plans | the same coins | +0, other coins | +1 | +2 | +3 | coins that those payments do not explain |
|---|---|---|---|---|---|---|---|---|---|
| no fault | 4,165 | 4 | 232 | 210 | 0 | 2 | 3 | 17 | 0 |
| a shard drained | 7,318 | 7 | 176 | 131 | 0 | 45 | 0 | 0 | 0 |
| three sites killed in turn | 6,465 | 11 | 272 | 240 | 3 | 26 | 0 | 3 | 0 |

163 more cuts were refused, and gave no plan. Every coin too many was an input of a payment that had settled unanswered, and every missing coin an output of one. No payment that the client saw confirmed was lost, and none that was rejected came back.

## What the client is told

Such a payment's expiry is in the lost span, so the new cluster rejects it as lost in the restore, and its payer keeps the inputs. Redoing every unanswered claim would revive rejected payments instead.
`TestAPaymentThatSettledUnansweredAfterTheLogsEndIsLeftOutWhole` holds this.

## Attack

A second reader read the argument and its test, and did not repeat the runs. No fault was found.
