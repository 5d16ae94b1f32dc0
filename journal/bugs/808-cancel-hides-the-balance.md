# 808. A cancel hides the balance

Mended. 2027-01-09. Listed as X14. An outside test of the wallet found it.

## How it showed

Between the expiries of a payment and its cancellation, the owner held 0, and the statement had false adjustments.

## Cause

Only the first payment counted the coins as reserved.

## Fix

It hands them on to its pending cancellation.

## Tests

`TestRepeatsOfACancelSaveOnePaymentWhoseCoinsStayInTheBalance`.

## Cost

None.
