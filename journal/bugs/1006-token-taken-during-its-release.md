# 1006. A token is taken while the same wallet releases it

Mended. 2027-01-09. An outside test of the clients found it.

## How it showed

A release was pending in an outage. `take-token` said that the money was reserved, and the capture was then refused.

## Cause

`TakeToken` asked only whether the coin was unspent.

## Fix

It also refuses if the wallet has a capture or a release that may settle.

## Tests

`TestATokenIsNotTakenWhileItIsBeingReleased`.

## Cost

None.

## Attack

Nobody has attacked the fix yet.
