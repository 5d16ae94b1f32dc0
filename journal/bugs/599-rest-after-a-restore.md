# 599. `reclaim` says that money has come back which a restore has lost

2027-01-08. Found by [the attack on format 3](../format-attack.md), before any release had it.

A restore lost a capture whose rest the payer had taken, and the merchant captured again. `reclaim` found the entry of the lost coin, said that 15 had come back already, and never looked for the new one.

It now passes over a coin that is marked as lost. See `TestAPayerFindsTheRestOfACaptureThatWasMadeAgainAfterARestore`.
