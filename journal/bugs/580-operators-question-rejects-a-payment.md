# 580. An operator's mistyped question has a provider told that a good payment is rejected

Mended. 2027-01-08.

## How it showed

`kestrel payment ID --expiry TIME`, with too early a time, while that payment was pending. Its provider was told `rejected (expired)`, which is final, and the payment then settled. A provider that believed it would pay twice. It was never released.

## Cause

A validator gives an answer to all who wait for its tag. That is sound only while every tag is derived from the expiry that goes with it. The admin port took the two separately.

## Fix

The admin port takes a ref, as the providers' port does, and the validator derives the id. The command no longer takes an id, and says where to get the ref.

## Tests

`TestAnOperatorsQuestionChangesNoProvidersAnswer`.

## Cost

A payment cannot be looked up by its id.

## Attack

Nobody has attacked the fix yet.
