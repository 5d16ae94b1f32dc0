# 1086. One stolen validator can fool `issuer report`

Mended. 2027-01-09. It was a part of K51, which a review of the bank's service found by reading.

## Cause

The report took one validator's word for the audit. A thief with that and the issuer's keys could hide a mint from it.

## Fix

Under `WithTwoSites`, the client returns an audit that balances only once two sites have each run one with the same totals. The report uses that. An audit that does not balance is returned at once, so that no alarm is outvoted.
The test is `TestOneSiteCannotMakeUpAnAuditThatBalances`.

## Cost

The report takes two audits, and needs validators at two sites.

## Attack

None yet.
