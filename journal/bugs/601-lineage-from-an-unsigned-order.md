# 601. An unsigned copy of a succession leaves a wallet unable to mint

2027-01-08. Found by [the attack on format 3](../format-attack.md), before any release had it.

Submitting a settled order again teaches a wallet the authority coin, even from a file that lacks signatures. A succession's file is also where its lineage comes from.
Every later order then failed with "missing signature", and no word on what to do.

The wallet now checks its lineage before it prepares an order, and names `kestrel issuer recover`. See `TestAnUnsignedCopyOfASuccessionLeavesAWayToMint`.
