# 1084. The first issuer can redeem after it has been replaced

Mended in part. 2027-01-09. It was K42, which an attack on format 3 found.

## How it showed

A redeem in format 1 spends no authority coin. So only the expected issuer held it back, and an old map, or an operator who expected the first issuer again, let it through.

## Fix

- [Bug 1083](1083-old-holders-mint-at-a-silent-coordinator.md) deals with old maps.
- A coordinator that has confirmed a succession, or any later order, takes no such redeem again, whoever is expected (`TestTheFirstIssuerRedeemsNothingAtAHomeThatHasSeenItReplaced`).
- Before `issuer expect` names the first issuer again, it waits until no group is working on a succession, and asks whether one has settled. Every group logs that answer with the expectation. The command asks again afterwards, in case one has settled meanwhile.
  The tests are `TestTheFirstIssuerIsExpectedAgainAndReturns`, `TestTheFirstIssuerReturnsButRedeemsOnlyWithTheAuthorityCoin` and `TestALeaderReportsASuccessionUntilItHasEnded`.

Barring format 1 as soon as any successor has been expected would be simpler. But a change could then not be called off, which is promised.

## Cost

The first change of issuer cannot be called off while a coordinator is out of reach. If the first holders have returned, only an upgraded wallet can prepare their redeems.

## A group that has seen no such order

It took the redeem if the first issuer was expected again by another program than this release's. Groups now [tell one another](1090-stolen-leader-mints-for-a-former-issuer.md) within a few seconds (`TestTheFirstIssuerRedeemsNothingAtAnyHome`).
One that has yet to hear still takes it (`TestTheFirstIssuerRedeemsNothingAtAHomeThatHasHeardNothing`). Below level 2 no log can hold that, and a succession from then is told of only once a later order has settled.

## Attack

The first fix had the command refuse the first issuer once it had been replaced. A tester showed two faults in that on real programs. A succession that was in doubt settled after the change had been called off, and the first issuer then redeemed.
And the first holders could never return, nor call off a later change if they had. The present fix is the answer to both.
