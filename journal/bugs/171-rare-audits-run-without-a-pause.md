# 171. Audits that should be decades apart run without a pause

Mended. 2027-01-06.

## How it showed

A tester of the operator's tools found it, with real processes. With `audit_every_seconds` at its largest value, which is 100 years, three sites ran 18 audits in seven seconds. No answer was wrong.

## Cause

The sites take turns, so a round is five times that long. Beyond 58 years the product overflowed, and a site's next turn lay in the past.

## Fix

The schedule treats any longer time as 58 years. A lower limit in the cluster file would have stopped nodes whose files are accepted today.

## Tests

`TestTheNextAuditIsInTheFutureHoweverRareAuditsAre` fails without the fix. With the fix, no audit runs in the tester's case.

## Cost

None.

## Attack

A second tester read the fix, and ran a real cluster with audits 100 years apart. No site audited in the five seconds watched, and a mint was confirmed. The tester found nothing.
