# 1802. A redeem from before a succession is listed as open

Mended in part. 2027-01-09. An outside test of the clients found it.

## How it showed

`issuer orders` called it open, though submitting it failed.

## Cause

Such a redeem spends no authority coin, and the book looked only at coins and expiries.

## Fix

It is void once the cluster tells of a succession, and every copy that can have been admitted before that has an outcome.
The book asks again until the order expires, so a restore that loses the succession opens it again.

A first attempt called it void as soon as the cluster told of a succession. That would be wrong of a copy that is in doubt, and just after the succession the validators had yet to tell.

## Tests

`TestASuccessionMakesAnEarlierRedeemVoid`.

## Cost

It is still listed as open for up to two admission windows after the succession, since the wallet cannot tell a copy that is in doubt from one that was never sent: both are "undecided".
Under a short window it is a minute, for which validators keep a lineage. So the first case, which asks at once, still sees "open".
Where [1084](1084-first-issuer-redeems-again.md) lets the first issuer redeem again, an order that is listed as void can settle, and is then listed as settled.

## Attack

The fix was only read, which found nothing.

## What is left

`TestARedeemIsListedAsVoidAsSoonAsASuccessionHasEndedIt` shows the delay, and is expected to fail.

2027-01-10. We tried the first attempt again, in 41ce748d, and that test passed. But `TestASuccessionMakesAnEarlierRedeemVoid` failed: a copy that was admitted just before the succession can still settle, and was called void.
The two tests give the wallet the same answers, so no wallet passes both. Only a cluster that told a copy in doubt from one never sent could end the delay, and that is not built. b365704e reverts it.
