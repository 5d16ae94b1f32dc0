# 1803. An order that has waited never settles under a rate limit

Mended. 2027-01-09. An outside test of the clients found it.

## How it showed

Each `issuer submit` ran out of time on a healthy cluster.

## Cause

The wallet asked about every expired copy before it sent one, and kept no progress between calls.

## Fix

It asks about the 17 copies nearest to now. If the order's coins are unspent, no earlier copy has settled.
Otherwise it must ask about every copy. It does that in steps that double, and a call that is cut short notes in the book how many have expired, so that a repeat goes on from there.

## Tests

`TestAnOrderThatHasWaitedSettlesUnderARateLimit`, `TestAnOldOrderIsFoundVoidUnderARateLimit` and `TestAnOrderThatSettledLongAgoIsFoundUnderARateLimit`.

## Cost

One more question about coins, for an order that is over two admission windows old, and up to about ten more round trips if they are spent.
The book's row has a new field, which earlier releases ignore. Only "expired" is noted, so copies that the cluster has pruned, or that a restore calls lost, are asked about at each call, with all that follow them.

## Attack

Reading found nothing, and the original case holds on real processes.
