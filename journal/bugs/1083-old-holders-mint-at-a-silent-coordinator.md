# 1083. The old holders can mint at a coordinator that missed `issuer expect`

Mended from level 2 on. 2027-01-09. It was K41, which a review found in the fix for [695](695-a-mint-after-expect.md).

## How it showed

In a scripted case, a replica with an old map was elected after the command, and confirmed the old holders' orders.

## Cause

The expected issuer was only in the map, and the command took a silent replica for one that had heard.

## Fix

Each coordinator group logs the expected issuer, with the version of the map that named it. A leader goes by its map or its log, whichever is newer. The command fails unless two sites of every group have applied that entry.
The tests are `TestALeaderWithAnOldMapTakesNoOrderOfTheOldHolders`, `TestAnIssuerIsNotCalledExpectedWhileACoordinatorIsSilent` and `TestTheExpectedIssuerIsDatedFromItsLevelOn`.

A stolen leader could log a version that no map will reach. So the command names any such version in the map, which then overrules it (`TestALoggedChangeOfIssuerIsCalledOff`).

Two other cures need no level. Waiting for all five replicas would fail whenever a site is down. Taking orders only while the map is known to be current would stop mints whenever the map is away.

## Cost

The command needs a majority of every coordinator. If `refound-map` loses an expectation, the logs keep it until the command is run again.

## What is left

Below level 2 the command waits only for the replicas that answer.

## Attack

None yet.
