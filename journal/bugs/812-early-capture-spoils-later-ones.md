# 812. An early capture spoils all later ones

Mended. 2027-01-09. Listed as X26. An outside test of reservations found it.

## How it showed

A shop captured just before the phone had signed the reservation. Every later capture of that amount was rejected too.

## Cause

A capture has nothing random in it, so the wallet sent the payment that the cluster had rejected for good.

## Fix

A capture or a release looks the reserved coin up first, and is refused if that is absent.

## Tests

`TestAnEarlyCaptureSpoilsNoLaterOne`.

## Cost

One more question for each capture. One that is begun in an outage is not saved, so its caller must repeat it.
