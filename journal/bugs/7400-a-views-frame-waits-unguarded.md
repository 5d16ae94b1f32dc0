# 7400. A view's frame waits for the loop with no checksum

Mended. 2027-01-10. No release had it.

## How it showed

A second reader followed a large range from the set to the wire, and looked for a sum at each wait. No run has shown it.

## Cause

Since f0b9bc87, another thread makes the frame of a large range's pieces. That added two waits, and the sums covered only the hashes before their frame.
So a bit could flip unnoticed in the reply's other fields while it waited for that thread. One could also flip anywhere in the frame, of about a megabyte, while that waited for the loop. The transport's checksum begins only afterwards.

Two sites read every range, so the audit would have ended in doubt, with a false alarm. No money was at risk.

## The mend

The shard sums the reply's own fields when it makes it. The thread sums the frame before it checks the reply, and the loop checks that sum before it sends. That costs the loop one more pass over the frame, beside the transport's.

## Test

`TestABitThatFlipsBesideThePiecesOfAReplyIsFoundToo`, `TestALargeMessageIsSentOnlyIfNeitherItNorItsFrameHasChanged`, and the planted bug `waiting-frame-is-not-checked`.
