# 696. After a power cut on scarce processors, new leaders hand over again and again

Partly mended. 2027-01-08. No answer was wrong. It broke [P21](../promises.md), and is a case of [bug 75](75-scarce-processors.md).

## How it showed

The independent check killed all 45 nodes of a cluster at `e9ae920c`, and started them again on three cores that other work was using too. Its own timer was up to 0.7 s late.
Three sites were sound from then on, and two had faults for seven more seconds. Payments waited for up to 20 s.

| seconds after the start | what the logs show |
|---|---|
| 0 to 9 | Elections fail, or their winners find that no majority follows. |
| 9 to 16 | Nine leaders hand over, because "somebody waits in vain for this replica, or it for a shard". The coordinator's lead moves three times, after terms of 1.2 to 3.7 s, with 700 to 1,300 payments in doubt. |

A run at `04dc3138` took 23 s in the same case, with fsyncs of a second.

## Cause

The first nine seconds are starvation. Two of the nine leaders handed over 2.0 and 2.2 s after they had stood, before they had served any request. A third did so after 2.0 s, of which it had served 1.2.
That fits the validators' rule, which blames a leader after two seconds without an answer or an excuse. They counted from a candidate's announcement, and a winner gave no excuse until its first entry had committed.
Since it had served nobody, one validator's word was enough.

The other six are not explained. Three shards left one site together, while two of them gave the coordinator no vote for 1.5 s. The logs do not say who blamed them.

## Fix

A candidate's answer to a probe now counts as an excuse, until a later term is known (`TestASlowElectionIsNotHeldAgainstItsWinner`). The run below has not been repeated with that.

## To see it again

```sh
taskset -c 0-2 go run ./independent --plan coin-key,move,restore --small --format3 --rate 60 --duration 2m --seed 136515546
```
