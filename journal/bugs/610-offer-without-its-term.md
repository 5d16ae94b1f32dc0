# 610. An offered log told of a commit without its term

Fixed. 2027-01-08. It was never released.

## How it showed

In [a review](../replication-review.md), by reading. No run has lost anything by it.

## Cause

A nonce proves a replica only once that has saved the term in which the nonce committed. The code takes the replica's own term for that,
because all news of a commit came with its sender's term, or went only to a peer in the same term.

Since `7ee3dbbd` a log is also offered to a peer in an earlier term, so that whoever evicts a leader need not wait for heartbeats. The offer had a commit index, and no term.
So a reverted replica could be proven in an old term, and could then count for that term's leader against a promise that it had forgotten.

That needs a nonce which a later leader commits, a sender that holds none of that leader's own entries, and the loss of every heartbeat that names the later term.
We did not work out a whole run that loses a payment.

## Fix

An offer has its sender's term, and the receiver moves on to that first, as it does for committed entries that it has pulled. The limit on leaps of the term applies.

## Tests

`TestAnOfferTellsOfNoCommitWithoutItsTerm`, and the planted bug `offer-without-its-term`.

## Cost

A few bytes in each offer.
