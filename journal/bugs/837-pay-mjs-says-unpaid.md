# 837. `pay.mjs` exits with "not paid" for a confirmed payment

Mended. 2027-01-09. X17, found by an outside test of retail payments and the issuer.

## How it showed

A repeat that could not read the credential exited with 1. So did one with a full receipt, or a mistyped name for its key.

## Cause

Node exits with 1 after an exception. A full receipt was read as a short one, and a missing key was made anew.

## Fix

Every exception exits with 3. A full receipt and a missing key are refused by name.

## Tests

`TestTheJavaScriptExampleDoesNotCallItsOwnFailureUnpaid`.

## Cost

None.

## Attack

A second tester ran the first script again, and it held.
