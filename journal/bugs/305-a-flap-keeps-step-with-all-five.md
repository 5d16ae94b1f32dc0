# 305. A link that flaps in step with a replica's frames keeps all five from electing

Mended. 2027-01-08.

## How it showed

A second reader tried [bug 123](123-flap-in-step-with-heartbeats.md)'s link against the new restart rule. The anchors are in memory, all five sites lose power, and one site's link is down for 25 ms in every 50.
In 37 of 50 cases there was no leader after 30 s. Nothing was lost.

## Cause

With fewer than three proven voters the group needs every site, so it cannot go round a poor link. And each of our frames left at a fixed phase, in two ways.
Heartbeats and repeated requests for votes leave every 50 ms. A vote, or an offer of the log, leaves a fixed time after the frame that it answers.
So a reply met the link down whenever its request had met it up, and no number of repeats helped.

## Fix

Once a group has lacked three proven voters for a second, its replicas send only at random moments, 25 ms apart on average (`replica/stagger.go`). Frames wait for the next moment, and heartbeats are made at it.
That only delays frames, so it enters no safety argument. It does not cover the transfer of a checkpoint, which has its own frames.

Each row is simulated. The wider trial has 13 periods from 10 to 800 ms, four phases and five sites.

| what leaves at random moments | stalled, of the 50 | stalled, of the wider 260 |
|---|---|---|
| nothing | 37 | 58 |
| heartbeats, much as in bug 123's fix | 22 | 42 |
| every frame | 0 | 0 |

So the fault was never peculiar to the heartbeats' period: every period from 10 to 150 ms had it. The longest wait for a leader is now 4.4 s in the 50, and 7.9 s in the 260.
We did not try repeating votes unasked. Pre-votes, offers and the answers to pulls would each have needed the same.

## Tests

`TestAllFiveRecoverThoughOneLinkFlapsInStepWithTheHeartbeats`. The planted bug is `frames-keep-step-with-a-flap`, which is the table's second row.

## Cost

None with three proven voters, or in the first second without. After that a frame waits for under 50 ms.
