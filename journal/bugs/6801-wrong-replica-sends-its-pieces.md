# 6801. A replica that is found wrong amid a sort still answers an auditor

Mended. 2027-01-10.

## How it showed

A second reader found it by following a failed undo. No run has shown it.

## Cause

A server lets in a request for a view only while its replica is sound. But a large range is sorted over several steps, and its first pieces were then sent whatever had happened meanwhile.
An undo that meets a flipped hash condemns the replica, and also puts that hash in the view, under a sum that fits. The sort is older than undos, and any other verdict could fall within one too.

Two sites read every range, so the audit would have ended in doubt, with a false alarm. No money was at risk.

## The mend

An answer that comes after a sort is the replica's own word, like a testimony, and so leaves only while its state is not in doubt. A shard's follower gives no other answer late, apart from words on coins, which already went that way.

## Test

`TestAReplicaThatIsFoundWrongAmidASortSendsNoPieces`, and the planted bug `wrong-replica-sends-its-pieces`.
