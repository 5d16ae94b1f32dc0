# 1604. A saved roll outlasts the authority that it rests on

Mended. 2027-01-09. A reader of [1384](1384-restarted-client-forgets-revocations.md) suspected it. It was never released.

## How it showed

A client saved a roll that the thief of an authority had signed. Started again under a new authority, it still refused the validators that this roll left out.

## Cause

It saved what the roll said, and not its signatures.

## Fix

It saves the signed roll, and checks that at each start, against the authority that it then trusts. So a client also forgets a genuine roll of a retired authority, whose validators it refuses anyway.

## Tests

`TestARollThatAFormerAuthoritySignedDoesNotOutlastARestart`.
