# 226. After a restart of a whole group, a holder that is loading offers its log to nobody

Fixed. 2027-01-08.

## How it showed

Two tests that had been deleted with the poll were put back, and waited in vain for 30 s beside three proven replicas. It was never released.

## Cause

The newest log is offered to the replica that is first in turn. While the preferred site loads, the others give it time, and none called itself first. The poll had offered the log to all.

## Fix

The replica that is next in turn calls itself first meanwhile.

## Tests

`TestAGroupWaitsForAHolderWhoseOffersKeepComing` and `TestAHolderWithAThinLinkIsNotTakenForFaulty`.

## Cost

None.
