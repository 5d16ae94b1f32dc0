# 1384. A client that starts again has forgotten who is revoked

Mended, for a client that has run before and keeps state. 2027-01-09. K52 and the client's side of K53, from the attack on [97](97-two-revoked-validators.md).

## How it showed

A client knew that two validators were revoked. Started again beside a site with an old map, while two others were lost, it took their list.

## Cause

It kept the roll only in memory.

## Fix

It saves the roll once three sites have reached that version. One that is ahead of them may be a thief's or a failed founding's, and is not saved. A saved roll also refuses any that replaced replicas sign.

The look-ups that failed after a false list, until three honest sites agreed, do not fail in `TestAClientLeavesAFalseListOnceAnHonestSiteAnswers`, which now makes fifty.

## What has no cure

A client that has never heard of a revocation gets the same bytes from two thieves and a stale site as it would have before it, when it had to start.
Three replaced replicas' roll is likewise what they could have signed while they counted. A later generation proves nothing, since a move can be called off.

## Tests

`TestARestartedClientRemembersWhoIsRevoked`. `TestANewClientAsksNoRevokedValidatorWhileTheSitesThatKnowAreLost` and `TestThreeMapCredentialsKeepNoNewClientFromStarting` show the rest, and fail.

## Cost

A client that knows of a revocation no longer counts that validator's site among the three that must answer at its start. If a cluster is put back to before a saved roll, the file must be removed.

## Attack

A second reader's report: "Read, and not run. A saved roll is not checked again, so one that the authority's thief gave under three sites' names may outlast the restart that the manual prescribes. That is only a suspicion."
