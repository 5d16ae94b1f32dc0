# 1163. A replica keeps dropping the source of its checkpoint

Mended. 2027-01-09.

## How it showed

K82 is [bug 661](661-a-group-waits-for-a-lagging-replica.md): a group waited 190 s for a replica that changed its source five times, while its peers warned of lost packets.
In the simulator we had whichever peer was sending lose a fifth of its heartbeats. The replica changed its source about once a second, and its group committed nothing.

## Cause

A source whose link counted as lossy was dropped at once, however much had come from it. Replicas share few files, so that work was lost. If the transfer itself causes the loss, the next source fares the same.
That the run at full size had this cause is inferred from its logs.

## Fix

A source that has sent part of the checkpoint is judged by its speed and its silences alone. A first try also kept a source that went on restarting, which `TestASourceThatKeepsRestartingIsGivenUp` caught. So a restart ends that favour.
`TestASourceIsKeptThoughItsCheckpointMakesItsLinkLossy` fails without the fix. With it the group commits after 26 s, of which the link needs 20.
The test's first draft had a link of 50 KiB a second, over which only half of that speed was reached, probably because of the heartbeats. It was scaled up eight times.

## Cost

A source on a really bad link is left only once it has been measured as slow.

## What is left

Pulls of the log and fetches of files still have separate rules for whether the group needs the replica. By reading, both said yes in this case.

## Attack

A second tester read the change and saw no flaw, but ran nothing.
