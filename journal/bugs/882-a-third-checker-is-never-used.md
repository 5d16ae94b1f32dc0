# 882. Replacing the checkers stops payments

Mended. 2027-01-09. It is X21 in the list of bugs at 1bac1a95, and broke F14 and C6.

## How it showed

An outside test of the operator's tools added two checkers at each site and revoked the old ones, as the manual orders after a theft. Ten were serving, and no payment got a stamp.

## Cause

To bound its pings, a validator knew the same two numbers at every site, whether or not they ran.

## Fix

A validator knows and pings every checker. A request tries two at one site before it turns to another, so a host that vanishes with many checkers costs no more than before.
A checker that lacks a coin key in use answers no ping. Nine such had used up a request's second before it came to the tenth.

We first meant to keep the others in reserve until two had failed. But nothing would then show that a reserve can be reached, before the operator revoked the ones in use.

## Tests

`TestAValidatorUsesAnyCheckerThatIsLeft`, `TestNoPaymentFailsWhenAHostWithManyCheckersVanishes`, `TestNoPaymentFailsWhileOneCheckerHasTheCoinKey` and `TestPaymentsSettleOnceTheFirstCheckersAreReplaced`. The tester's script holds.

## Cost

With over two checkers at a site, each further one costs every validator a connection, and a ping every five seconds. A validator still uses one checker at a time, so a site's load spreads over no more checkers than it has validators.

## Attack

A second tester revoked and removed the checkers in use, with three sites at 1bac1a95, and found nothing.
