# 6800. A flipped name at a deposed leader lets a spent coin be called unspent

Mended. 2027-01-10. It came with [named look-ups](../look-ups.md), and was in no release.

## How it showed

A second reader found it by reading. No run has shown it.

## Cause

The design held that each sound replica's word is linearizable by itself. That is false of a follower that is ahead: its word rests on the leader's, which alone shows that the naming entry is committed.
So a deposed leader must give no word on a later look-up, even with a flipped bit. But it kept the names of committed entries with no sum, both while they waited for a witness and afterwards.

A validator numbers its look-ups in order, so one flip can turn an old name into a new one. The leader would then answer from its stale set, and the follower that is cut off with it would agree.

The odds are remote. The flip must take effect after the new look-up has arrived, or the leader would not log its name and the follower would stay silent. And a map finds a flipped key only by chance, or once it has grown.

## The mend

Names have a sum from when their entry is applied, which is checked at each use. That costs a few multiplications and eight bytes for a look-up. We did not measure it.

## Test

`TestAFlippedNameGetsNoWordFromADeposedLeader`, and the planted bug `flipped-name-passes-for-named`. For a name that is kept, the test moves the map's key.
