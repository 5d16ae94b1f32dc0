# 460. The simulator demanded a catch-up of a true disk that had forgotten nothing

Fixed, in the checker. 2027-01-08.

## How it showed

Seed 220213045357494 failed at 666a45d8, one of 3,200: "shard-1-b votes with a log that ends at 61, though 62 was committed before it started". Five payments also had no final answer.

## Cause

The replica's disk was unmounted for 738 ms. Its empty stand-in took a new identity, and was still fetching a checkpoint when the true disk came back, with no reboot.
That disk held its last write and its anchor's record, so it was rightly proven, and followed the leader as any lagging replica may.

The checker takes a change of identity to mean that a replica has given up its log ([237](237-checker-took-a-whole-log-for-forgetful.md)). Here the identity only changed back.
The five payments were still open because a run ends early after a violation. With the checker mended the same seed runs to its end, and all are answered.

## Fix

If the stand-in never became a voter, the checker goes back to the true disk's identity. Our first mend did so after any stand-in.
Its test showed that to be laxer, since a true disk keeps its identity even after a stand-in has voted in its place.

## Tests

`TestATrueDiskThatComesBackMustCatchUpFirstOnlyIfItHasLostSomething` has this case, and three that must still raise the alarm.

## Cost

None.
