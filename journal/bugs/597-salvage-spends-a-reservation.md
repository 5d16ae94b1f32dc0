# 597. A salvage puts a reserved coin into the merchant's balance

2027-01-08. Found by [the attack on format 3](../format-attack.md), before any release had it.

A salvage makes rivals of a pending payment and any other with the same input, and a rejected payment with rivals gives its inputs back to the wallet.
After two captures that expired and a third of 45, the merchant held 105: it counted the reserved 60 too.

A capture or a reclaim now gets no rivals. See `TestSalvageGivesAMerchantNoCoinThatIsOnlyReserved`.
