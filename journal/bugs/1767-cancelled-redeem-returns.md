# 1767. A cancelled redeem settles after a restore

Mended. 2027-01-09. A review suspected it.

## How it showed

A restore lost the cancellation. The order was listed as open, and settled when it was submitted again with no key.

## Cause

A rejected order is sent afresh if its coins are there.

## Fix

One that was cancelled stays rejected, and is listed as void.

## Tests

`TestACancelledRedeemStaysVoidThoughARestoreLosesItsCancellation`.

## Cost

None.
