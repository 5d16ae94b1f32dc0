# 97. Two revoked validators can fool a client that starts while two other sites do not answer

Open. 2027-01-05.

## How it showed

It was found by reading, as what is left of [bug 83](83-revocation-fails.md) in the client.

## Cause

A client that starts needs three answers, of which two agree. Two thieves who still hold the addresses in its settings then outvote the one honest site.
The client takes their list of validators, and would believe their answers about payments.

## Fix

None was tried. Demanding three equal answers would end it, but one thief could then keep every client from starting while two sites are lost.

## What a user would see, and what to do

Nothing, until a third honest site answers. After revoking a validator, take its address out of the clients' settings, or give that address to its replacement.

## Tests

`TestAClientDoesNotStartOnTheWordOfTwoRevokedValidators` is expected to fail.

## Attack

Not yet made.
