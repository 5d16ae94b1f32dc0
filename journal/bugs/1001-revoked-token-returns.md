# 1001. An old copy of a wallet honours a revoked token

Mended, within the limits of [1000](1000-machine-is-put-back.md). 2027-01-09. Listed as K39, by a review of the known issues.

## How it showed

A token was revoked, and the service's machine was put back. The token got 200.

## Cause

The revocation was only in the wallet's files.

## Fix

Each revocation has [a mark](../wallet-marks.md) that names its token. The service looks for marks before it admits its first call, and revokes just those tokens.
A revocation that is made with no service running is marked when one next runs. If the machine goes back before that, nothing outside it ever knew.

## Tests

`TestAMachineThatIsPutBackHonoursNoRevokedToken`.

## Cost

A service that starts in an outage answers 503 to calls that change anything, until two sites have answered it. Others wait 3 s.

## Attack

A second reader saw that `Claims`, which is promised to need no cluster, was refused too. Calls that only read now go ahead, so a revoked token can read an old copy until its look has ended. That let an old copy give 404 for a paid key, so an unknown key still waits for the look.
`TestAServiceThatStartsInAnOutageStillGivesItsBooksAndClaims` shows it.
`TestARevokedTokenCannotReadAnOldCopyInAnOutage` shows what is left, and fails.

## A second fix

`wallet revoke` now tells the cluster itself, if it can (`TestAShopsCommandsSayWhatIsTrueAfterMishaps`). Reads no longer go ahead while the cluster is answering a long look (`TestNoTokenReadsWhileTheClusterIsStillTellingOfRevocations`).
In an outage, the old copy has the same bytes as a store whose token is good, and that must give its claims. So the failing test has no fix.
