# 109. One flipped bit makes a save drop or misplace old outcomes

Mended. 2027-01-05.

## How it showed

A second reader attacked the fix of [bug 54](54-confirmed-payment-called-expired.md) again, and found five numbers in which one flipped bit still called confirmed payments "expired".
Four of them did so through a checkpoint, so the wrong answer outlived a restart, and a wiped peer could copy it. Flipping every number of the store in turn found a sixth.

## Cause

Searches checked the numbers by which they found a bucket, but saves did not. A save could seal a bucket under another's name, seal only some of its parts, write a wrong index into a volume,
or take files for pruned and drop them. No digest covers the complete buckets, so no other replica noticed. A search also trusted the number of bits by which it chose a bucket's part.

## Fix

A save makes the same check as a search before it begins, and checks each bucket and each file's numbers again after it has used them. If one has changed, the save fails before any manifest names it.
The node then stops, and is sound after a restart. Each part that is read is checked to have been the right one.

A flip in the timer of the background check could also make that check go on for ever, or never run again. Its credit is now bounded both ways.

## Tests

`TestAFlippedBitInACompleteBucketOrItsFileLosesNoOutcome` finds the store's numbers by reflection, so it covers any that are added later. It flips six bits of each, before a save and during one,
and asks for every outcome after each save and each restart. Before the fix it found wrong answers from six numbers. The planted bug is `save-trusts-the-way-to-its-buckets`.
`TestNoFlippedBitStopsASweepOrMakesItEndless` also failed before.

## Cost

Each save parses the names of its sealed files twice, beside the replica's main work. No format changes.

## Attack

A second reader flipped up to eight bits of each of the 431 numbers that an idle coordinator keeps, with outcomes in memory, in sealed files and in volumes, with a retention set and without.
It asked about 64 payments at once, after twelve saves, and after a restart. Five of those numbers gave wrong answers before the fix, and none does now. Lengths and pointers were not flipped, nor what a save holds while it is being written.
