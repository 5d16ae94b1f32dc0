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
