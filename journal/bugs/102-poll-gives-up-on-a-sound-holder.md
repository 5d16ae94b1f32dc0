# 102. A poll gives up on a sound site that is still passing its log on, and a committed entry is lost

Mended. 2027-01-05.

## How it showed

A second reader attacked the fix of [bug 62](62-returning-majority-is-flooded.md). Site a is lost, and c's disk has gone back. Site b is sound, and alone holds the last entry, which it does not know to be committed.
It cannot stand, since it is loading. The others have missed 6 MiB, and b's link carries 1 MiB a second. They elected a leader that lacked the entry, in 8 of 8 seeds. At f4573d5 that case stalls instead.

## Cause

A poll gives a peer with a newer log three seconds to win or to pass that log on, and then counts it as faulty. Those seconds ran while the others were still fetching what b had committed.
The first to have all of that could win before b's offer of the rest arrived. A long uncommitted end ran out the time in the same way, while its offers were arriving.

## Fix

The three seconds do not run while a replica lacks an entry that is known to be committed, and they start again whenever its log grows during a poll.
An offer's pause before it is repeated now also goes by how long the last offer took, since copies of offers made such a delivery take three times as long as it had to.

## Tests

`TestAPollWaitsForAHolderThatIsStillPassingItsLogOn` is the first case, and `TestAPollWaitsForAHolderWhoseOffersKeepComing` has the long uncommitted end. Each has a planted bug.

## Cost

An election after a restart now waits for as long as a peer with a newer log keeps passing some of it on. That is bounded by the length of its log.
A site that cannot deliver one offer, of up to 512 KiB, in three seconds still counts as faulty, as the guarantees say.

## Attack

A second reader ran 300 random forms of the case. They varied the sites' roles, the gap, the point to which c went back, the time that b loads, whether checkpoints are needed, and b's link, from 128 KiB to 2 MiB a second.
None stalled. None lost an entry if b's uncommitted end was a single proposal, or if its link carried 1 MiB a second.

But 37 did lose entries. In each, b had a burst of 29 or more large entries that it did not know to be committed, and a link of 512 KiB a second or less. Three offers at once, and their repeats, then fill that link for over three seconds.
The guarantees count such a site as a third faulty one. Smaller offers, which the reader tried, only halved the losses. What is left to try is that the peers pull that end too.
