# 85. One cut-off site's "permission denied" shuts a provider out of the other four

Mended. 2027-01-05.

## How it showed

Site b was cut off while a provider was given a credential. A client whose home was b could not dial or look up a coin, though four sites accepted the credential.

## Cause

The client took a denial for an answer that every site would give, and `docs/protocol.md` told other clients to do the same. But a site that is cut off does not learn of new credentials.

## Fix

A denial counts as that site's failure, and the next site is asked at once. It is final once a majority of the sites have given it. The protocol's page says so too.

## Tests

`TestOneSiteWithAnOldMapDoesNotShutAProviderOutOfTheOthers` is the first case, on real processes, and passes now. `TestADenialIsBelievedOnlyFromThreeSites` tries none to three denials,
and catches the planted bug `one-sites-denial-is-believed`.

## Cost

A revoked caller hears of it after three round trips, not one. While a cut-off site has not learnt of a revocation, the Go client now finds that site by itself, as any other client always could.

## Attack

A second reader went through the cases of two sites that deny and others that are lost or late, of a client that lists one site, and of a shared request. A denial is final only from a majority,
and one that is not final is still shown in the error. Nothing was found.

Another reader ran all 3,125 ways in which five sites can each answer, answer late, deny, fail or stay silent. With fewer than three denials, one answer was always enough, and three denials with no answer were always final.
