# 130. With round trips of half a second, no range of coins ever moves

Mended. 2027-01-05.

## How it showed

The guarantees say that shards can be drained under any fault that Kestrel survives, and slow links are one. In the simulator, with round trips of 500 ms and no other fault,
a drain paused its ranges every six seconds, called the move off each time, and never ended. With 300 ms it ended in 31 s. No answer was wrong.

## Cause

A switch of owners takes up to about eight round trips, and two timers had fixed lengths. The source called the move off 0.8 s after the pause, and the coordinator 2 s after it had ordered the pause.

## Fix

The source times its chunks. If the quickest took over 300 ms, both in this move and in the one before, it allows eight times the excess on top, and lengthens its repeats too. One move that met a fault thus lengthens nothing.
The coordinator waits for twice what the last switch took, or had taken when it was called off for being late. That is between 2 and 32 s.

We first changed only the source's timer. Drains then ended with round trips of 400 ms, but not with 600. Once moves got further, the source blamed the destination's
sound leader for being late with its answer to the release, which `TestSlowLinksMoveNoLeader` caught. The longer repeats mend that.

## Tests

`TestADrainEndsThoughRoundTripsAreLong` fails without either half of the fix. With both, single runs with round trips of 0.6, 0.9, 2 and 3.8 s ended in 91, 265, 289 and 584 s.

On real processes this fix was not enough. Bugs [151](151-pause-is-too-short-under-load.md), [152](152-map-stands-still-on-a-slow-network.md) and [158](158-no-hand-over-on-a-slow-network.md) are what a tester found.

## Cost

On a slow network, a payment that touches a paused range waits for as long as the switch takes, and the first few moves of each leader are called off.
After a switch that was slow, one that stalls holds up audits for longer. No message or format changes.

## Attack

A second reader found that this fix caused a stall on the usual network. If the direct way between the two shards' leaders is blocked, each move's first chunk is acknowledged only after a repeat.
That wait passed for slowness, which lengthened the next wait, so the timeouts doubled without end. A drain that had taken 54 s was not done after ten minutes.
A move's first chunk is now repeated after the usual time, and that drain takes 53 s (`TestABlockedWayLengthensNoTimeoutOfAMove`).

A blocked way still counts as a few tenths of a second of slowness, which lengthens the source's limit on a pause. That was only read, and so was the coordinator's timer.
