# 6860. A node crashes when it repeats a block after its packets have shrunk

Mended. 2027-01-10. Found by reading, at 69bc768b. No release had it.

## How it showed

A sender of datagrams loses a large block, yields its path, and learns that packets must be smaller. If it hears of the loss only once its rest is over, it cuts the block into more packets than a block may have, and panics.
That takes a stop of about a second, or a round trip of over a third of one.

## Fix

A block that no longer fits goes by TCP. The check is where every block is cut. The test is `TestABlockThatNoLongerFitsIsReturned`.
