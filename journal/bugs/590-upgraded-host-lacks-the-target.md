# 590. After an upgrade from bccdaaf2, the manual's rotation never ends

Mended. 2027-01-08.

## How it showed

The upgrade's steps installed neither `kestrel.target` nor the checkers' user. Even with the target, its restart left out the validators, and `authority status` named the same site for ever, with no reason. It was never released.

## Cause

The units of bccdaaf2 are no part of the target, and the upgrade rewrites only the replicas'.

## Fix

The steps now see to all three. The status names the nodes that are left. Only that has a test; the steps were [tried under systemd](../operator-trial.md).

## Tests

`TestARotationGetsOverItsOperatorsSlips`.

## Cost

None.

## Attack

Nobody has attacked the fix yet.
