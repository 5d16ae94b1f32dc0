# 813. After a restore, a cancel unpays a good sale

Mended. 2027-01-09. An outside test of clients found it.

## How it showed

A shop spent the coin of a sale that had survived a restore, and cancelled too late. The sale became unpaid.

## Cause

The rejected cancellation's inputs were taken as spent by no payment, though its rival had spent them.

## Fix

Only the rejected payment itself is discounted. The wallet also asks about the sale's own payment: see [811](811-spent-coin-is-listed-as-lost.md).

## Tests

`TestALateCancelLeavesASaleThatARestoreHasKept`.

## Cost

None.
