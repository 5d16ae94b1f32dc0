# The delay that the benchmark's own rig added

Current. 2027-01-10.

## The problem

A trace of `payday` at 170,000 a second on one machine put 18 of a payment's 218 ms down to the rig. The generator slept for 4 ms at a time.
The delay line works in ticks of a millisecond, and added one or two to every hop, even within a site. A payment makes six such hops.
Separate machines have neither, so the benchmark overstated the product's wait.

## The choice

The generator sleeps for 1 ms. In a run with no fault, a connection within a site goes straight to its listener, in packets of 1,500 bytes.

A prototype sent those connections straight in every run. That would ease the faults: a lost site's providers would see their connections reset and not fall silent,
`late` would spare the leader's own validators, and one machine of a site could not be cut from the other. So a run with a fault keeps the delay line everywhere.

**This gain is the rig's, and not the product's.** Compare two commits only if both have it, or neither.

## What it gained

`payday` at 170,000 a second for 12 s, with the product of 1952eb96, on 32 EPYC threads without IFMA. The two commits took turns.

| | p50, ms | p99, ms | server CPU, µs | the generator's lateness at p99, ms |
|---|---|---|---|---|
| before (cb9c2d4b) | 762 (the host took 7 cores), 222, 222 | 1,267, 382, 394 | 90, 73, 74 | 714, 7.4, 7.3 |
| after (3c5edc04) | 219, 222, 214 | 373, 477, 496 | 77, 76, 75 | 4.3, 3.8, 3.7 |

So the typical wait fell by about 4 ms, and not by 18. The prototype's two runs had said as much, with 211 and 218. The p99 is set by the step from idle, and is within its usual spread.
Servers are charged about 2 µs more, probably since a sender now delivers its own packets within a site, where the delay line did.

At 1,000 a second the stamp, which is one round trip within a site, now takes 1.0 ms, where the trace had 2. We have not traced where the rest of the 18 ms stays at the peak.
Some of it is waiting for a core, and some is probably spent instead in waiting for the next beat.
