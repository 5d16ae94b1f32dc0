# 224. "Try again" to every payment pages nobody

Mended. 2027-01-08.

## How it showed

In a test of the alerts, ready nodes told every payment to try again for ten minutes. That raised only a ticket.

## Cause

The page went by the waits of confirmed payments, and there were none.

## Fix

`KestrelPaymentsNotSettling` pages after a minute in which more payments are told to try again than get a final answer, not counting a provider's own rate limit.
It also pages if validators at three sites keep refusing because some group does not answer, however small that group's share.

## Tests

Five cases in `deploy/alerts_test.yml`.

## Cost

An overload that refuses over half of all payments for a minute now pages too.

## Attack

No second tester has attacked the fix.
