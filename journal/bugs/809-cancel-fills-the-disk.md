# 809. Repeats of a cancel fill the disk

Mended. 2027-01-09. Listed as X20. An outside test of the wallet found it.

## How it showed

195 repeats wrote 512 MiB, and ended the service.

## Cause

Each saved another cancellation, and rewrote all the others. For a phone the answer was always 503.

## Fix

A repeat resumes the pending cancellation. A phone is given it to sign, and likewise the payment of a list.

## Tests

`TestRepeatsOfACancelSaveOnePaymentWhoseCoinsStayInTheBalance`.

## Cost

None.
