# 851. An idle validator gives no proofs after `add-coordinator`

Mended. 2027-01-09. Found by a check of a record of clients' requests.

## How it showed

`Proofs` had too few attestations for half of some confirmed payments, however often it was called.

## Cause

The validator went by its own idea of their homes, which only payments and questions about outcomes correct.

## Fix

It asks for the outcomes of those that lack a proof, and then polls any new homes. A word from the replicas would have been quicker, but released coordinators do not send one.

## Tests

`TestAnIdleValidatorProvesAPaymentAtANewCoordinator`.

## Cost

A payment that has no proof costs its caller one more question.

## Attack

A second tester ran the first script again, and it held.
