# 198. After a founding of the map has failed, clients refuse validators that were moved or added since

Mended. 2027-01-08. It also has the number 220.

## How it showed

A tester who attacked the fix for [bug 186](186-failed-founding-takes-effect-later.md#attack) found it, on real processes. `refound-map` failed at site e, and the old map then moved the validators of the other four sites.
Once e was back, no new client could start, in two runs of two. A running client was served by e alone. The status said to run `refound-map`, but also that any two sites could be lost. No payment got a wrong answer.

## Cause

A client goes by the signed roll of validators that has the highest version. The failed founding's roll is signed as well as any, and lacks the later validators.

## Fix

The roll of an epoch's first version names the version that it was founded from, and shuts out no validator of a later generation. It still shuts out every replica of the old map.
The epoch's second version shows that the founding succeeded, so its roll is an ordinary one. The status counts no node on the other side of a fork towards the sites to spare.

We considered ignoring a first version's roll altogether. A client that starts would then have no proof against [two revoked validators](97-two-revoked-validators.md) until the map next changed.

## Tests

`TestAClientStartsThoughOneSiteHoldsAFailedFounding`, `TestTheRollOfAFoundingShutsOutOnlyWhomItCouldKnow` and `TestASiteOnTheOtherSideOfAForkIsNoSpare`.

## Cost

A first version that the first release signed names no such version. Until that map next changes, its roll shuts out only validators that never moved.
Clients of the first release still refuse later validators until `refound-map` has been run again.

## Attack

Nobody has attacked the fix yet.
