# 5101. One flipped bit in a reader of sealed outcomes gives a wrong answer

Mended. 2027-01-10. Found by [a second reading](../lots-second-reading.md). No release has it.

## How it showed

A flip in the block that a reader had kept confirmed a rejected payment. One in the volume's index that it had kept called that payment expired. These answers have no witness.

## Cause

A reader used to check each block and index just before it used them. Since [old questions](../old-questions.md) share a job, it kept both after their checks. The index may wait for a thousand reads of a slow archive.

## Fix

The index has a sum, which is checked for each bucket. A block that is left from the last search is checked again.

## Tests

`TestAFlippedBitInWhatAReaderKeepsChangesNoAnswer`. The planted bug is `kept-block-is-not-checked-again`.

## Cost

A checksum of 4 KiB for each question. That was not timed.
