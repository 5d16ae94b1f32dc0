# 595. A merchant takes a reservation that is about to end

2027-01-08. Found by [the attack on format 3](../format-attack.md), before any release had it.

By default `take-token` needed the deadline only to lie ahead. A payer could reserve for a few seconds, be served, and take all of it back.

The merchant must now say by when it will have captured. A default length was the other option, but none suits both a pump and a hotel. See `TestAMerchantMustSayHowLongItNeedsAReservation`.
