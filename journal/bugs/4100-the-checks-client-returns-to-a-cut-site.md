# 4100. The independent check's client returns to a site that is cut off

A fault of the test. Mended. 2027-01-10. No answer was wrong.

## How it showed

CI's plan `spare,unseen` failed at dc7c0f44, with seed 1950529319: one payment of 15,664 took 2.026 s. It came due 43 ms before sites d and a were cut off. No leader changed.

| sent at, s | site | answer | at, s |
|---|---|---|---|
| 0 | d | `UNAVAILABLE` | 0.511 |
| 0.552 | a | `UNAVAILABLE` | 0.594 |
| 0.655 | a | `UNAVAILABLE` | 0.672 |
| 0.817 | a | `UNAVAILABLE` | 0.834 |
| 1.124 | a | `UNAVAILABLE` | 1.157 |
| 1.866 | b | confirmed | 2.026 |

## Cause

All payments share one turn among the streams, so one payment's retries can draw the same site again and again, while its pause doubles. The client's own pauses were 1.25 s of that wait, and the first sound site confirmed it in 0.16 s.
[The protocol](../../docs/protocol.md#staying-under-two-seconds) says to send a payment elsewhere after `UNAVAILABLE`, and this client did not. [Bug 2400](2400-pings-pile-up-for-a-returning-site.md) had seen the same.

## Fix

A payment passes over the sites that have told it `UNAVAILABLE`, while another will do. Its pauses, its first site, the load, the faults and the two seconds are unchanged, and so are the plan's five cores.

## Tests

`TestAPaymentGoesElsewhereAfterUnavailableIfItCan`
