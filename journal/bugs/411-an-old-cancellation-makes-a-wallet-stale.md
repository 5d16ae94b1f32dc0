# 411. A cancellation of version 4 makes a sound wallet stale

Mended. 2027-01-08.

## How it showed

`TestARequestIsKnownByItsAddress` failed once, under the race detector.

## Cause

Version 4 did not make rivals of a transfer and its cancellation. If the transfer's rejection was recorded before the cancellation's success, its coins were missing, and every other owner stayed stale.

## Fix

The conversion makes them rivals.

## Tests

`TestATransferOfVersionFourThatLosesToItsCancellationMakesNobodyStale`.

## Cost

None.
