# 834. A payment to a former issuer is confirmed, and no wallet can spend it

Mended, for the wallet. 2027-01-09. K24, found by [the attack on the formats](../format-attack.md).

## How it showed

After two changes of issuer, `wallet pay` paid the one in between.

## Cause

`Info` names only the first issuer and the expected one.

## Fix

Validators serve the lineage in a call of its own, from what the coordinators' last orders have left. The client checks its signatures, and the wallet refuses every issuer in it.

A field of `Info` would have been simpler, but released clients compare the sites' answers, which would differ during an upgrade. A list in the map would have needed a level.

## Tests

`TestNoIssuersAddressIsPaidHoweverManyHaveFollowedIt`, `TestAForgedLineageIsNotPassedOnAndCallsForItShareOnePoll`.

## Cost

Once an issuer has been expected, a client makes one more call at its start and every three seconds.
If it cannot learn the lineage, from validators of an earlier release or in an outage, it pays as before: stopping every payment would be out of proportion to this slip.
The cluster still confirms such a payment from any other client, since what is valid never changes, and depends on the bytes alone. That loses nothing: those holders can sign the coin away, as `TestAnIssuersHoldersCanSpendWhatWasPaidToTheirAddress` shows.
Nor could a cluster refuse every address at which nobody can spend, since a key whose secret is lost looks like any other.

## Attack

After three successions, a second tester's 18 payments, reservations and lists to those issuers were all refused.

## A second fix

A store now saves the longest lineage that it has been told, so an outage does not make it forget (`TestAFormerIssuerIsNotPaidWhileTheClusterCannotTellTheLineage`).
One that was never told has only the address, which is like any other.

## The cure

2027-01-10. Once an issuer is expected, the wallet makes no new payment, reservation, list or mint until it knows the lineage: a site has told its client since then, or the store has one that leads to that issuer.
A validator that has not heard from every coordinator says so, where it gave what it had as if that were all.

A cluster that has never expected another issuer pays nothing for this. Otherwise a wallet that starts while a coordinator is away may have to try again, and one whose validators are all of 1bac1a95 waits for the first to be upgraded.
A running client goes on paying during its one call after a new issuer is expected, since it knows of all issuers but the last minute's.

The tests are `TestAFormerIssuerIsNotPaidByAWalletThatWasNeverToldTheLineage`, `TestTheLineageIsUnknownUntilASiteHasToldItSinceTheIssuerWasExpected` and `TestALineageThatTheCoordinatorsHaveNotToldIsNotCalledEmpty`.

## Attack on the cure

The tests fail on the old code. A second reader then ran it on real processes, between `issuer expect` and the succession. With two sites lost, a new wallet paid.
With the coordinator short of a majority it saved its payment as before, until the validators were restarted. It then said to try again, and went on once the majority was back.

Any change of the map had the effect of that restart, and a repair changes the map. So one coordinator's loss stopped every payment of each wallet that started, and not just its share. Only a newly expected issuer now does
(`TestOnlyANewExpectedIssuerMakesAValidatorDoubtItsLineage`). Other clients can still pay any address, which is back in the known issues.

## Why the rest is a limit

2027-01-10. We tried nothing more. No change to our clients binds a program that speaks the protocol itself, so only the cluster could refuse. It cannot tell a key that nobody holds from any other.
An issuer's address is no loss at all, since its holders can sign the coin away. And an address can become an issuer's after it was paid, so no check at the time of paying would end even that.
