# 215. The JavaScript example, run again, calls a paid coin rejected

Mended. 2027-01-08.

## How it showed

Run twice, as after a timeout, `pay.mjs` printed `ANSWER_REJECTED` and a worthless receipt, though the first run had paid.

## Cause

It did not save the payment, and so signed another with a later expiry.

## Fix

It saves each payment with its receipt before sending it, in a file that is named after the coin and never replaced. A later run sends the saved bytes, and signs anew only if those have failed for good.
It prints a receipt only for a confirmed payment, and refuses to call a coin paid to anyone but the first payee.

## Tests

`TestTheJavaScriptExampleMayBeRunAgain`.

## Cost

One small file for each payment.

## Attack

No second tester has attacked the fix.
