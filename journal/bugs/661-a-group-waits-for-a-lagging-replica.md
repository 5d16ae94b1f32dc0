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

## The sum in full

Nothing can make this quicker than the links and disks are. It takes about **1 s + max(2 s, bytes ÷ speed)**, and 1.5 s more for each peer with a thin link that is tried first.

- The *bytes* are those of the log that a replica missed. If that is more than [its peers have kept](../../docs/reference/cluster-file.md), or one of its files is damaged, they are those of a checkpoint, which grows with the number of coins.
  A coordinator replica that was away also fetches the old outcomes that it lacks. One that was wiped needs only the recent ones, about 4 GiB at most, if three other replicas hold all the rest.
- The *speed* is the least of three: the link's, shared among the groups that are catching up over it; 8 MiB for each round trip; and the rate
  at which the replica's disk writes, or for a checkpoint `transfer_bytes_per_second`.
- A replica takes up to 512 MiB of log while it still loads its data, but payments need two replicas that have loaded theirs.
  If fewer than two kept running, the time is **1 s + max(2 s, bytes ÷ speed, loading) + applying**.
- If fewer than three replicas are proven, all five must return and catch up, unless the operator vouches for three.
