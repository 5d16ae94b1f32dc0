# 581. `kestrel payment` calls a confirmed payment rejected if its receipt is damaged

Mended. 2027-01-08.

## How it showed

With one character of a receipt's ref changed, the command said `rejected (expired)`, and exited with 0. It was never released.

## Cause

It asked about another payment. A receipt has both the ref and the id, but they were not compared.

## Fix

They are, also in JSON that has both. A bare ref cannot be checked, so that answer to one comes with a caution.

## Tests

`TestADamagedReceiptIsNotCalledRejected`.

## Cost

None.

## Attack

Nobody has attacked the fix yet.
