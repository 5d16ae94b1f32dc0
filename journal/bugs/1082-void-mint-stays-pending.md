# 1082. A mint that is pending when the issuer changes stays pending

Mended. 2027-01-09.

## How it showed

An outside test of clients left a mint pending in an outage, and then changed the issuer. The mint was void, but stayed pending for as long as its order was valid. It also delayed every round of `Maintain` by 10 s, for all owners.

## Cause

A coordinator says "too early" to any order that would leave another issuer than the expected one, whatever its inputs. The wallet kept sending it.

## Fix

The wallet does not send such an order. It asks what has become of it, by the function that `issuer orders` uses, and records it as confirmed, void or lapsed. Otherwise it returns at once, and the order stays pending, since the change may be called off.
The tests are `TestAMintThatIsPendingWhenTheIssuerChangesIsRejected` and `TestAPendingOrderEndsAsItDidThoughASuccessorIsExpected`.

## What is left

A bank's redeem that the first issuer signed stays pending until it lapses or is cancelled. A payment that is stuck for another reason still delays each round of `Maintain`.

## Attack

The tester's script holds.
