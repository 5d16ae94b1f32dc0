# 901. A lost mint hides a lost redeem from a restore

Mended. 2027-01-10. K6 in the list of 1bac1a95.

## How it showed

An attack on the restore's design read it. A mint and a redeem of one amount are both in the lost seconds. The build's check of `--supply` passes, and the redeemed coins are back.

## Cause

The build compared one net figure with the issuer's books.

## Fix

It also compares `--redeemed`. Both totals only grow, so no two lost orders cancel out. Every build now demands that flag, before it reads anything.
The tests are `TestALostMintHidesNoLostRedeem` and `TestTheSupplyAloneShowsAFirstRedeemThatIsLostBesideAMint`.

| other option | why not |
|---|---|
| Demand it only if the ledger has a redeem, or a claimed order is left out, as 1952eb96 did. | A network's very first redeem, lost unclaimed beside an equal mint, gives just the input of a restore that lost no order. |
| Demand it only if a log may lack its end. | A script would pass a rehearsal and fail in the disaster, after the whole replay. And a false `--vouch` makes a log look complete. |

## Cost

The released manual's `restore build --supply N` is refused, with a message that names the flags. An operator who copies the figures from the plan checks nothing.

## Attack

A tester lost an equal mint and redeem on real processes. The build was refused without `--redeemed`, with the true figure, and with 0.

A second reader read the demand. It comes before any reading, and both totals are compared in every build, also with `--from-build`. No fault was found.
