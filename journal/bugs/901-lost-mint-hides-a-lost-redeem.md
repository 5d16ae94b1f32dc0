# 901. A lost mint hides a lost redeem from a restore

Mended in part. 2027-01-09. K6 in the list of 1bac1a95.

## How it showed

An attack on the restore's design read it. A mint and a redeem of one amount are both in the lost seconds. The build's check of `--supply` passes, and the redeemed coins are back.

## Cause

The build compared one net figure with the issuer's books.

## Fix

It also compares `--redeemed`. Both totals only grow, so no two lost orders cancel out. The build is refused without that flag if a log may lack its end, and either the ledger has a redeem or a claimed order is left out.
The test is `TestALostMintHidesNoLostRedeem`.

## Cost

A script that restores with `--supply` alone is now refused in just those cases, with a message that names the flag. Demanding it always would also have stopped restores that can hide nothing.
So leaving the flag out states that nothing was ever redeemed. If that is false, and a network's very first redeem is lost unclaimed beside an equal mint, the build cannot know: it has just the input of a restore that lost no order, for which the released command must work. `TestTheSupplyAloneShowsAFirstRedeemThatIsLostBesideAMint` shows it.

## Attack

A tester lost an equal mint and redeem on real processes. The build was refused without `--redeemed`, with the true figure, and with 0.
