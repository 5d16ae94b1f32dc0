# 1432. A second try at a list waits for the first, and then pays it all again

Mended. 2027-01-09. An outside test of the clients found it.

## How it showed

In an outage, `PayList` got the same lines under a new key while its first call was open. Both were paid.

## Cause

Only a list with `knownAs` was compared before it waited for its turn. By that turn the first was finished.

## Fix

Every list is.

## Tests

`TestASecondTryAtAListDoesNotWaitUntilTheFirstHasPaid`.

## Cost

A program that means to pay the same lines twice must wait for the first list to end.

## Attack

A second tester had both tries wait behind a third list, and both were paid. A list is now also compared with those that were ahead of it (`TestTwoTriesAtAListThatWaitBehindAThirdPayOnce`).
