# 1802. A redeem from before a succession is listed as open

Open. 2027-01-09. An outside test of the clients found it.

## How it showed

`issuer orders` called it open, though submitting it failed.

## Cause

Such a redeem spends no authority coin, and the book looked only at coins and expiries.

## What was tried

Calling it void once the cluster tells of a succession. On real processes it was still listed as open just after the succession, probably because the validators had yet to learn the lineage. That change was undone. Where [1084](1084-first-issuer-redeems-again.md) lets the first issuer redeem again, it would also call an order void that can settle.

## Tests

Expected to fail: `TestASuccessionMakesAnEarlierRedeemVoid`.
