# 569. A provider whose credential was newer than the stored map could not claim

Fixed. 2027-01-08. Found by [the review of the restore](../restore-attack.md).

## How it showed

Claims needed a credential that the map lists. One that was issued after the backup's end was in no map, and the map no longer ran, so that provider's true claims were refused.

## Fix

Any provider's credential from the authority will do, unless some copy of the map has revoked it. The plan now also names the providers that have sent no claims.

## Tests

`TestAProviderThatCameAfterTheStoredMapCanClaimUnlessItIsRevoked`, `TestThePlanNamesTheProvidersThatHaveSentNoClaims`.
