# 5400. An idle client does not learn that its five validators are revoked

Mended. 2027-01-10. Found by the change's author, and judged by [a second reading](../h2-second-reading.md).

## How it showed

Each site had two validators. The five that a client used were revoked, and went on giving the list from before. The client went on asking them.
The manual says that every Go client refuses a revoked node, and learns of a new list within about three seconds.

## Cause

Since 0ff4cd0b a client that is not busy sends its streams, its questions and its calls of `Info` to one validator at each site, and drew others only after about ten minutes. 1952eb96 drew afresh every three seconds.

## Fix

Such a client asks one more validator for its roll every three seconds. It draws another after a minute, or after a failure.

## Tests

`TestAnIdleClientLearnsInSecondsThatAllItsValidatorsAreRevoked`, and the planted bug `idle-client-hears-only-thieves`.

## Cost

A sixth connection, a call of `Info` every three seconds and a handshake a minute, unless the client is busy or each site has one validator. An idle client's packets in 30 s are now 80 to 108. The test's bound was 90, and is 120.

A new connection for each call would have matched the old draw better. It costs 13 payments of the provider's limit each time, which would put a provider with a small limit ever further in debt.
So if the sixth validator is a thief too, the next draw is a minute away.
