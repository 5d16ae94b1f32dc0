# 1680. A voter cannot rejoin while every archive with a newer volume is away

Mended. 2027-01-09. It was a reader's lead, and broke F13.

## How it showed

In the simulator, a voter returned from beyond the log while two sites were down, and the other two sites' archives were away. The three committed nothing.

## Cause

A voter fetched the whole archive before it followed again, even if no peer could supply it.

## Fix

It goes on without those volumes that its source refuses, and that no peer has supplied in four rounds. It is then filling, as after a lost disk: it counts as no whole copy, and goes on asking.
[Bug 1171](1171-faults-of-replicas-that-stay-open.md) argued that this would leave too few copies. But the replica has by then dropped its own checkpoint, so its waiting adds none. One that still has its checkpoint keeps it, as before.

`TestAVoterRejoinsWhileEveryOtherArchiveIsAway` fails without the fix. It was not run on real processes.

## Cost

A group may now commit new payments while some old outcomes are at only two sites. The status says that the third is filling.

A second reader, by reading alone, found no wrong answer: a volume that cannot be read gives "try again".
