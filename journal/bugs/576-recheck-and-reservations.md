# 576. A recheck missed a lost reservation, and a lost capture hid the rest of the next

Fixed. 2027-01-08. Found by [the review of the restore](../restore-attack.md).

## How it showed

A merchant that had taken a token was not told that the reservation was lost. And if a capture was lost after its payer had reclaimed the rest,
`Reclaim` took the rest of the next capture for one that it had had already, and left it unclaimed.

## Fix

`Recheck` lists each token whose payment is lost. `Reclaim` passes over a coin that is lost.

## Tests

`TestALostReservationIsListedForItsMerchant`, `TestALostCaptureDoesNotHideTheRestOfTheNext`.
