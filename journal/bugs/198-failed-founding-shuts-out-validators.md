# 198. After a founding of the map has failed, clients refuse validators that were moved or added since

Open. 2027-01-06.

## How it showed

A tester who attacked the fix for [bug 186](186-failed-founding-takes-effect-later.md#attack) found it, on real processes. `refound-map` failed at site e, and the old map then moved the validators of the other four sites.
Once e was back, no new client could start, in two runs of two. A running client was served by e alone. The status said to run `refound-map`, but also that any two sites could be lost. No payment got a wrong answer.

## Cause

A client goes by the signed roll of validators that has the highest version. The failed founding's roll is signed as well as any, and lacks the later validators.

## Fix

None has been tried. One site's roll must be enough to shut out a thief ([bug 97](97-two-revoked-validators.md)), and a roll does not say which version it was founded from. If it did, a client could spare the validators of later generations. That changes what the map signs.
Running `refound-map` again ends the fork, and clients then start.

## Tests

`TestAClientStartsThoughOneSiteHoldsAFailedFounding` has the build tag `findings`, and is expected to fail.

## Cost

None.

## Attack

There is no fix to attack.
