# 163. After a restart, the cluster's own traffic hides a holder behind a thin link, and a confirmed payment is lost

Fixed on 2027-01-08, by [anchors](../anchors.md). The sections before the last describe the state at `bccdaaf2`.

## How it showed

A tester of replication and storage found it on real packets, with the steps of [bug 162](162-poll-ends-before-connections-open.md). One site is down, and one disk has gone back to a snapshot.
The holder is 50 ms away, on a link of 96 KiB a second each way that drops whatever has waited 250 ms. The cluster has three groups and is idle. The holder was passed over in 3 of 3 runs, and the confirmed mint was lost.
The guarantees said that a holder is waited for however thin its link is.

## Cause

When three sites started, each replica opened 22 connections to each peer at once, and each peer opened as many back. That put some 400 handshakes of several kilobytes on the holder's link.
The one connection that would carry its heartbeats was not open within the poll's two seconds.

## Fix

The poll waits for connections to open, for up to 7.5 s if a handshake was slow (bug 162). And a standing link opens its spare stripes one at a time. After one that took over half a second, it rests eight times as long (`link.getReady`).
We did not measure what the second change adds to the first.

| the holder's link, with three groups | runs | lost the mint |
|---|---|---|
| 128 or 192 KiB a second | 4 | 0 |
| 96 KiB a second | 7 | 0 |
| 64 KiB a second | 1 | 0 |
| 48 KiB a second | 4 | 4 |
| 24 or 32 KiB a second | 2 | 1, and the other run did not end healthy |

There is little to spare at 96 KiB a second. In one run the holder was first heard after 7.6 s, and in another it then fell silent for 2.9 s. We have not run a larger layout, but each group adds its own heartbeats and handshakes.
So expect the line to be near **32 KiB a second for each group,** which is about 450 KiB a second for fourteen, or higher.

## What is left, and why

A packet trace at 96 KiB a second shows 140 to 210 kB a second being offered to the link each way, for as long as the trace lasted. About three quarters is for the peer ports, and most of the rest for the admin ports.
Connections time out on the full link, and their replacements fill it further. At 48 KiB a second the holder was first heard after 11 to 14 s. Until then it looks like a site that loses most of its packets, beside which three sound sites must go on within ten seconds.
So a longer wait is no cure, but less traffic could be.

We tried five more changes together. A link that opened slowly was not replaced for a while, had no probes, and dropped its old heartbeats. TCP gave up after ten seconds, and not 2.5. Lanes with nothing to send were not dialled.
One of two runs at 48 KiB a second still lost the mint. We then also sent only one heartbeat in 400 ms to a late peer while there was no leader. Two runs at 48 KiB a second lost nothing, and one at 32 did.
That only moves the line, and it slows the notice of failures everywhere, so we kept none of it. What has not been tried is one budget for all that a site's processes send to another site, including the admin ports.

That too could only move the line. A poll must end in some time, since three sound sites must go on when two have vanished. For any such time there is a link too thin to carry one handshake within it.
The holder then looks like a site that has vanished, and [no design can keep the payment](../five-sites.md#a-disk-that-goes-back-without-a-trace-while-two-other-sites-are-away). The bug is that our line is far above that one.

## What a user would see, and what to do

It takes three faults at once: a site that is away, a disk that was reverted to a snapshot, and a link this thin to the only other site that saved the payment. The payment is then lost, and its coins can be spent again.
Never revert a node's disk to a snapshot. Give the node an empty disk instead.

## Tests

`TestAStandingLinkOpensItsSpareStripesOneAtATime` fails without the second change, and bug 162's tests hold the first.
`TestAPollWaitsForAHolderWhoseLinkIsTooThinForItsHeartbeats` is expected to fail. It runs in the simulator, which has one group and no handshakes, so its link is much thinner.

## Cost

A new link has all its spare stripes after about 30 round trips, and not two. If they open slowly, as on a starved host or over round trips of more than 250 ms, that takes minutes.
A failover before then opens the stripes that it needs, which costs two round trips. No message or format changes.

## Attack

A second tester ran these steps on real packets, and found no loss above the line that is given here. With three groups, a link of 96 KiB a second lost nothing in two runs, one of them with round trips of 0.4 s, and one of 24 KiB a second lost the mint in its only run. With seven groups, links of 256 and 320 KiB a second lost nothing in eight runs. There seems little to spare, since in seven of those some replica at c ended its poll without learning from the holder that its disk had gone back.

## 2027-01-08

A reverted disk never counts among three, so no link is too thin. `TestAGroupWaitsForAHolderWhoseLinkIsTooThinForItsHeartbeats` and `TestOneHolderIsEnoughHoweverLongItIsSilent` pass.
The cost is that such a group, which has three faulty sites, may wait until one of them is mended.
