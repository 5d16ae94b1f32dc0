# 108. An admitted payment expires, because a client with no money has many payments waiting

Mended. 2027-01-05.

## How it showed

A second reader attacked the mend of [bug 70](70-rivals-in-an-outage.md). An honest payment was admitted, and waited for a rival that was in doubt at a shard which was away. Its sender never stopped sending it, and no leader failed.
With fifty payments of another client waiting too, it got "shard stalled" seven times, and then "expired". With five it was confirmed. An admitted payment is promised to run to its end, whatever its expiry.

## Cause

That mend withdrew a payment at its sixteenth attempt if 128 KiB of payments were already waiting, even after its expiry.

## Fix

No payment is withdrawn for that any more. A payment that has failed sixteen times counts as *blocked*. While more than 128 KiB of payments are blocked, their two costs are bounded apart.

- A new payment that spends the same coin as a blocked one is refused with "shard stalled", before it is admitted. Only that coin's owner can send one.
- A blocked payment rests for five seconds after every fourth attempt, and its next attempt waits for the windows. That is about a fifth of the attempts that it would otherwise make.

At first it rested after every attempt. But a reservation helps only the next attempt, so the attack below kept such payments in doubt for ever.

A new leader also sends the payments that have long been waiting through the windows.

## Tests

`TestAnAdmittedPaymentRunsToItsEndHoweverManyOthersWait` fails without the fix. The tests of bug 70 are unchanged, and pass. The planted bug `rivals-wait-without-bound` now takes the refusal away.
`TestDoomedPaymentsCannotKeepManyBlockedOnesInDoubt` holds the four attempts, with the planted bug `blocked-payment-never-gets-its-turn`.

## Cost

When many payments are blocked, they end up to five seconds later after the outage. A client that has staged many coins before the shard counted as stalled can keep one payment waiting for each of them.
Those count towards the coordinator's limit of 524,288 payments, so providers still need rate limits. No format or message changes.

## Attack

A second reader attacked the first form of this fix, before it landed. A client kept the coins of its own blocked payments locked, by doomed payments through another coordinator. All fifty were still in doubt
after two minutes with every site up, which holds up sealing. That is mended, as above.
