# 102. A poll gives up on a sound site that is still passing its log on, and a committed entry is lost

Partly mended. 2027-01-05.

## How it showed

A second reader attacked the fix of [bug 62](62-returning-majority-is-flooded.md). Site a is lost, and c's disk has gone back. Site b is sound, and alone holds the last entry, which it does not know to be committed.
It cannot stand, since it is loading. The others have missed 6 MiB, and b's link carries 1 MiB a second. They elected a leader that lacked the entry, in 8 of 8 seeds. At f4573d5 that case stalls instead.

## Cause

A poll gives a peer with a newer log three seconds to win or to pass that log on, and then counts it as faulty. Those seconds ran while the others were still fetching what b had committed.
The first to have all of that could win before b's offer of the rest arrived. A long uncommitted end ran out the time in the same way, while its offers were arriving.

## Fix

The three seconds do not run while a replica lacks an entry that is known to be committed, and they start again whenever its log grows during a poll.

The second reader then drew 300 variations, and 38 still lost an entry, all with a holder's link of 128 to 512 KiB a second. An offer was a whole chunk in one frame, and its copies filled the link.
An offer now starts at a sixteenth of a chunk, or at a second of the log's recent growth if that is more. It doubles while offers arrive promptly, and one that seems lost is repeated only in part.
Those runs also showed that a pull kept doubling while its source had little to send, and then flooded the next source. Such an answer now shrinks the pull.

## What is left, and what to do

A confirmed payment can still be lost if three things come together. One of the three sites that hold it is away. Another's disk has gone back without a trace. And the third holds a burst of entries that it does not
know to be committed, behind a link that carries only about 256 KiB a second for that group. That site wins the election, is evicted for being slow, and wins again, until three seconds pass in which
the others get nothing from it. They then elect a leader that lacks the rest.

A user would see "evicting the leader" again and again after a restart, and then a confirmed payment whose outputs are absent, or an audit that does not balance.
Never revert a node's disk to a snapshot: give the node an empty disk instead. If one has been reverted, keep that node stopped until its directory has been emptied.

What is left to try is that the peers pull the uncommitted end of the log too, and that a leader is not evicted while its majority is still getting that end from it.

## Tests

`TestAPollWaitsForAHolderWithAVeryThinLink` shows what is left, and is expected to fail. It loses entries with 37 of its 40 seeds, and stops at the first.
`TestAPollWaitsForAHolderThatIsStillPassingItsLogOn` is the first case, and `TestAPollWaitsForAHolderWhoseOffersKeepComing` has the long uncommitted end.
`TestAHolderWithAThinLinkIsNotTakenForFaulty` and `TestShortAnswersDoNotMakePullsGrow` go with the later changes. Each has a planted bug.

## Cost

An election after a restart now waits for as long as a peer with a newer log keeps passing some of it on. That is bounded by the length of its log.
A site that delivers nothing for three seconds still counts as faulty, as the guarantees say. That happened in 8 of the 300 variations, with links of 128 or 256 KiB a second.
In the one that we traced, the holder won three elections, and was evicted each time for being slow.

## Attack

A second reader ran 300 random forms of the case. They varied the sites' roles, the gap, the point to which c went back, the time that b loads, whether checkpoints are needed, and b's link, from 128 KiB to 2 MiB a second.
None stalled. With the first half of the fix 37 lost entries, and with all of it 8, as the cost above says.
In each of those b had a burst of large entries that it did not know to be committed. None lost an entry if b's link carried 512 KiB a second.
