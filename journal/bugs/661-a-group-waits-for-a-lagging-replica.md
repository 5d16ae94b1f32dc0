# 661. With all five sites back, a group waits minutes for a replica that had fallen behind

Open. 2027-01-08. No answer was wrong, and the audit balanced.

## How it showed

At [1.5 million payments a second](../runs/millions.md#five-minutes), a shard of 100 million coins committed nothing for 225 s. For the last 190 of those, all five of its replicas were running.

| seconds | |
|---|---|
| -1 | The replica at d, which has fallen behind, begins to fetch a checkpoint. |
| 0 | Sites a and c lose power. The group has only two replicas that can take entries, so it rightly stops. |
| 35 | Both return with their disks, but their anchors were in memory. Neither needs a checkpoint. |
| 224 | The replica at d has its checkpoint, after five changes of source. Its peers have warned of packets lost on the way to it. |
| 225 | The leader at e commits, and a and c log that they have recovered. |

## Likely cause

We have only the logs. The two that returned were not proven, and the entry that proves them needs three proven replicas. So they waited for d, though four replicas had nearly the whole log.
[The guarantees](../../docs/guarantees.md#how-long-a-majority-takes-to-catch-up) allow that wait. Durable anchors should avoid it, and were not tried at that size.

What is open is why d fell behind, and why it then fetched only about 20 MB a second while its group was stopped. No test shows that yet.
`TestAGroupDoesNotWaitForAFetchAfterTwoRebootsWithAnchorsInMemory` shows the wait itself, and fails. With durable anchors it passes.
