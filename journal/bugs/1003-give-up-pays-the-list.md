# 1003. Giving a list up pays it

Mended. 2027-01-09. An outside test of the clients found it.

## How it showed

A list's pending payment had expired. `Maintain` recorded that during the give-up's commit, and the give-up then paid the batch afresh.

## Cause

A pending batch skipped the checks for unpaid ones, but went to the code that pays either.

## Fix

A batch that is pending as a call begins is only resumed, by its ref.

## Tests

`TestGivingUpPaysNothingIfTheListsPaymentIsRejectedMeanwhile`.

## Cost

None.

## Attack

Nobody has attacked the fix yet.
