# 135. The steps for an audit that does not balance cannot be followed

Mended. 2027-01-06.

## How it showed

A tester of the operator's tools found it. For `KestrelAuditMismatch`, the operator's guide said to stop every validator but one, and to audit again.
`kestrel audit` then failed at once, with "too few sites agree on which validators to trust", or with "no site answered".

## Cause

The steps are older than the rule that a client believes only validators that three sites vouch for ([bug 97](97-two-revoked-validators.md)).
The second message had a cause of its own, which is [bug 154](154-one-validator-hides-its-site.md).

## Fix

The guide now says to revoke the providers, which is what stops payments, and to keep one validator running at each of three sites.

We did not let the audit go by one validator. A stolen credential is the first suspect at this alert, and the thief could then answer in that validator's place, and say that all is well.
The command still fails at once when it cannot connect, and does not use up its `--timeout`.

## Tests

`TestTheStepsForAnAuditMismatchEndInAnAudit` reads from the guide how many validators to keep, and follows the steps on real processes. It fails with the old text.
With the new steps in the tester's cluster, eight audits of eight balanced, in 3 to 6 s each.

## Cost

The operator keeps three validators running, and not one.

## Attack

A second tester followed the new steps in a cluster with three validators at each site, revoking the provider and keeping only the last validator at sites b, d and e. Ten audits of ten balanced, in about 4 s each.
The cluster's money was sound, so the steps were not tried with a real mismatch or a thief.
