# 805. A forgotten capture is called rejected

Mended in part. 2027-01-09. Listed as X12. An outside test of the wallet found it.

## How it showed

After lost history, the repeat of a confirmed capture exited with 1. The guest had paid, and the hotel held nothing.

## Cause

Captures never asked whether history was lost.

## Fix

If the coin is gone and history may be lost, the wallet searches for its capture and records it, or else gives `ErrMaybePaid`. A reclaim gives that too. `reclaim --captured` of the whole amount, which checked nothing, now looks for that capture.

## Tests

`TestAForgottenCaptureIsFoundAndNeverCalledRejected`, `TestAReclaimChecksACaptureOfTheWholeAmount`.

## Cost

A forgotten reclaim's coin is still lost, as change is. A reclaim has a random nonce and secret. If it were derived from its token, as a capture is, a repeat could find its coin. That is not built.
