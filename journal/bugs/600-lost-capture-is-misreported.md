# 600. `recheck` lists a lost capture as money paid

2027-01-08. Found by [the attack on format 3](../format-attack.md), before any release had it.

A merchant that had lost a capture of 45 out of 60 was told that it had paid 15, and had its coins back. So nothing told it to capture again.

A lost capture or reclaim is now listed as received, with what it took. See `TestRecheckTellsAMerchantWhatALostCaptureTook`.
