# 1803. An order that has waited never settles under a rate limit

Partly mended. 2027-01-09. An outside test of the clients found it.

## How it showed

Each `issuer submit` ran out of time on a healthy cluster.

## Cause

The wallet asked about every expired copy before it sent one, and kept no progress between calls.

## Fix

It asks about the 17 copies nearest to now. If the order's coins are unspent, no earlier copy has settled. Still open: once the coins are spent or the order has lapsed, it asks about every copy, which needs a longer timeout. Saving that progress has not been tried.

## Tests

`TestAnOrderThatHasWaitedSettlesUnderARateLimit`. Expected to fail: `TestAnOldOrderIsFoundVoidUnderARateLimit`.

## Cost

One more question about coins, for an order that is over two admission windows old.
