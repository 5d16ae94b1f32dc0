# 133. An audit never ends while the first site is cut off from the others

Mended. 2027-01-06.

## How it showed

A tester of the clients found it. Site a was cut off from the other four, and the auditor could still reach it. Payments went on, and `kestrel audit --site b` took a second.
Plain `kestrel audit` failed when its timeout ran out.

## Cause

`Client.Audit` asked only the first validator that answered `Info`, which needs no majority. Nothing remembered that the audit had failed there, so each retry went to the same site.

## Fix

When the audit fails at one site, the same call looks for a live validator among the sites that it has not tried. It fails once none is left.
It would not be enough to ask the failed site last, since a site that is near the auditor can still be the first to answer.

## Tests

`TestAnAuditGoesRoundSitesThatAreCutOffFromTheRest` has two such sites, and fails without the fix. In the tester's steps the audit now balances after 11 s, of which about ten are the wait for site a to give up.

## Cost

While no site can finish an audit, one call of `Client.Audit` takes up to five times as long to fail. Its context still ends it.

## Attack

A second tester ran nine audits in network namespaces, with one or two sites cut off, with a site that reached only one other, and with validators paused or killed during the audit. In one, three sites were cut off for 15 s.
All nine balanced, in 3 to 22 s.
