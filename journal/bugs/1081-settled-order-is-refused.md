# 1081. The repeat of a settled order is refused in an outage

Mended. 2027-01-09.

## How it showed

An outside test of clients repeated `SubmitOrder` for a settled mint while the shards were paused. It got 400, which says that nothing was paid and the key is free.

## Cause

A repeat looks the order's coins up, in case the wallet lacks them. The error of that step had no kind, and so counted as a refusal.

## Fix

If the wallet has recorded the order already, an outage does not change the first result. Any other failure to record a confirmed order is "may have been paid", which is 503.
The test is `TestASettledOrderIsNotRefusedInAnOutage`.

## Cost

None.

## Attack

The tester's script holds.
