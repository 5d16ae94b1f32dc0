# 1880. A pause beside two fast clocks puts the agreed time ahead

Mended. 2027-01-09. A second reader of [bug 1641](1641-slow-clock-holds-time-back.md) found it in that fix, before any release. It broke S8 and F8.

## Cause

A replica set its stopwatch by a time of day that it had read after its monotonic clock, so a pause between the two counted twice.
In the simulator, with two sites lost and two fast, a pause of five seconds left the agreed time five seconds ahead of the only sound clock.

## Fix

The monotonic clock is read last. `TestAPauseBesideTwoFastClocksDoesNotPushTimeAhead` fails without that. It was not run on real processes.

## Cost

One more reading of the clock for each heartbeat.

## Attack

A second reader paused the sound host at random, for up to 0.1, 1 or 10 s, before readings of either clock. The agreed time got ahead in 88 of 90 simulated runs without the fix, and in none with it.
By reading, the peers' stopwatches and the site's clock count no pause twice. Real processes were not tried, since a signal would have to fall between two adjacent readings.
