# Attacking the rule that no single machine decides

2027-01-05, from f4573d5 to the commits named below. Current.

Earlier mends came undone when somebody tried a variation. So a reader who wrote none of [the witnesses](two-witnesses.md), [the guards](two-witnesses.md#guarding-the-values-that-only-one-replica-has) or
[the signed map](cluster-map.md#commands-and-signed-copies-of-the-map) attacked them. This page lists what was tried, also in vain.

## Flipped bits

`TestAnyFlippedBit` finds every number and flag in one replica's process by reflection, about 1,300 in all, including those of the Raft library. It flips one bit under five chains of
payments. It then requires waits under 10 s, the same answers again, no second spend, and a balanced audit. Three runs in four strike a leader.

| commit | what was flipped | runs | wrong answers | stalls and crashes |
|---|---|---|---|---|
| c342d26 | any value | 634 | 0 | An endless loop over a batch's shares, and two stalls, all in the shard. They are now guarded. |
| 1f4d9f1 | values outside the state machine | 1,248 | 0 | Four stalls, from the leader's `replica.leading` and `files.state`. |
| 18d072b | any value | 1,320 | 0 | Twice a table's length made the process run out of memory, which ends it. |
| bd01381 | the Raft library's term, vote, log positions and followers' progress | 300 | 0 | none |
| bd01381 | `replica.leading`, `files.state` and the server's `term` | 24 | 0 | Seven stalls. Two came from a *follower* whose `term` made it announce that it led. |

Each stall ended when that one replica was restarted. The last three values are now guarded, and the test flips each of them by default. No sweep of all values has been run since. The story does not flip pointers, the lengths of slices, or values that exist only for an instant. It adds no second fault,
so it cannot show a flip in Raft that would matter only if two sites were then lost. A leader's flipped record of a follower's progress could be one.

## Lost sites and a lost map, in the middle of a change

On real processes at 6e58816, we struck five kinds of job at 12 of their steps: adding a shard or a coordinator, draining a shard, and moving a replica or a site.
Each step met two faults. Either the two best-ranked sites vanished for some seconds, or all five of the map's disks were lost and the map was founded again.
In all 24 runs the payments sent during the fault settled within 10 s. In 23 the job finished, the status became HEALTHY and the audit balanced. In the other, the map was lost before any
node had learnt of the drain, so the job was forgotten, as [the guide](../docs/changing.md#founding-the-map-again) says that it will be. This test is not in the tree.

## By reading

| what was found | what became of it |
|---|---|
| A map leader's false reports could remove a shard that held coins, or one that a coordinator still needed. | Signers ask the shard and the coordinators. |
| The status said that payments were settling while all were called expired or overloaded, or the providers' port was closed. | It sends [test payments](test-payments.md). |
| Those test payments let an operator's credential add outcomes without limit, and took two wrong clocks for an outage. | Mended before they were merged. |
| A node could be moved to a host of another site, or a shard to a host without room for it. | Both are refused. |
| One flipped bit in an entry's first byte made it an unknown format, which stopped all five replicas for good. | The entry's checksum tells the two apart. |
| Mending a damaged goal changed a signer's own signed copy of the map, after which it would follow no version. | Mended before it was merged. |
| A customer with no money can hold part of its provider's ration of dust, by splitting coins that do not exist. | The guarantees say so. |

We found nothing in sequences of an operator's commands that revoke nodes during a swap, use up the numbers of groups, fill the map, or run two drains at once. Those were read and not run.

## A caller's memory

At 44ce921 we attacked the bound on what one caller can hold at a validator, and broke it in four ways. The rule that they share is that memory must belong
to the call that was charged for it. Each call now has a handler of its own, since Connect keeps its buffers in a pool for each handler.

| attack | before, MB | cure |
|---|---|---|
| A large call leaves a buffer of 2 MiB. The next call takes it, sends one byte and waits. | 2,003, where we stopped it | No buffer passes from one call to another. |
| Each stream sends one large message, and then nothing. | 477 | A stream's largest message counts, twice over, for as long as it is open. |
| Each stream lets many answers gather, reads them, and then idles. | 705 | A response has at most 4,096 answers, and larger buffers are let go. |
| Each call has 400 empty headers. | 259 | Headers are counted. |

We feared that so many short-lived pools would pile up, because the collector frees a pool's contents a cycle late. It adds about 140 MB, and
`TestBuffersOfEndedCallsDoNotPileUp` holds it to that. The stacks and the state of 4,096 open calls take about 250 MB, which the guarantees had left out.
