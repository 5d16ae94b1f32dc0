# 806. A deadline goes by the host's clock

Mended. 2027-01-09. Listed as X10. An outside test of reservations found it.

## How it showed

A till that was ten minutes slow took a reservation of 12 s for one of ten minutes.

## Cause

The command added the length to its host's time.

## Fix

A length stays one until the wallet adds it to the cluster's time. A need that has passed is refused. The service dates requests by the cluster's time.

## Tests

`TestALengthOfTimeGoesByTheClustersClock`.

## Cost

`wallet request` needs no cluster, so its expiry still goes by its host. An instant is taken as given.
