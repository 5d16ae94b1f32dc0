# 1009. `pay.mjs` believes one validator

Mended. 2027-01-09. Part of K51, from a review of the known issues.

## How it showed

A stand-in with one validator's credential confirmed a payment that was sent nowhere. The example printed a receipt, and exited with 0.

## Cause

It took the first final answer.

## Fix

It waits for the same answer under the certificates of two sites.

## Tests

`TestTheJavaScriptExampleDoesNotTakeOneSitesWord`.

## Cost

Each payment is sent twice. The example still does not check whether a validator is revoked.

## Attack

Nobody has attacked the fix yet.
