# 252. A replica can be founded twice if a surviving peer missed its first founding

Mended. 2027-01-08.

## How it showed

The operator's guide admitted that the check on founding was lost once three sites were installed again. Three replicas that are founded afresh would answer from an empty ledger.

## Cause

A founder stopped asking once three peers had agreed, so the fourth often had no record. That peer and two that had been installed again were three once more.

## Fix

At every start, a replica that votes leaves a record with all four peers. That also gives a site that was installed again its records back. A founder waits up to two seconds for its fourth answer, so one survivor that can be reached is enough.

## Tests

`TestOneSurvivorStopsASecondFoundingThoughItMissedTheFirst` and `TestAPeerThatLacksTheRecordOfAFoundingIsGivenOne`.

## Cost

A first start beside a silent site takes up to two seconds longer. Four sites that have only their first bundles, and cannot reach the fifth, still look just like a new cluster.

## Attack

Nobody has attacked the fix yet.
