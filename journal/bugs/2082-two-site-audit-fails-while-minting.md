# 2082. An audit by two sites never finishes while the issuer mints

Mended. 2027-01-09. An outside test of the core found it on real processes. No answer was wrong.

## How it showed

With two to four mints a second, five of six calls of `Audit` under `WithTwoSites` failed with "no second site has found the same totals" (W7).

## Cause

The client asked one site after another. Each audit had its own cut, and so its own totals.

## Fix

Once two totals have differed, the client asks all sites at once, up to three times. Callers that wait together share one of the next two cuts, so of three honest sites two agree.

It does not begin that way, since a stolen validator at any site could then answer first, and call every audit unbalanced.

## Cost

When totals differ, up to five validators audit at once. If only two honest sites answer, they may miss each other's cut in all three rounds, and the call then ends with "try again".

## Tests

`TestTwoSitesAgreeOnAnAuditWhileTheIssuerMints` fails without the fix. In the outside test, three of three audits now finish.

## Attack

The outside test's case passed again on real processes. Lying validators were only read for: a balanced result still needs equal totals under two sites' certificates, however often one site answers. As before, one site's word is enough for an audit that does not balance, and only the three totals are compared.

## What is left

`TestTheOnlyTwoSitesThatAnswerAgreeOnAnAuditWhileTheIssuerMints` shows the "try again" against stubs, and is expected to fail.
