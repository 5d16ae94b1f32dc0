# 1014. A wallet refuses to open after some accidents, and its files never shrink

Open. 2027-01-09. Listed as K72, K109 and K141, by a review of the known issues.

## How it shows

A wallet does not open after a kill while it starts a mirror, while the old mirror cannot be looked at, or with a damaged file of over 2 GiB. Each error says what to do.
A mirror keeps every change, and from Go 1.27 on the service's scheduler of HTTP/2 is ignored.

## Cause

The wallet cannot tell an unfinished or unreachable mirror from one that has the only record of some coins, so it leaves that to its owner.

## Why it is open

No fix has been tried. Nothing is lost, and no answer is wrong. `wallet mirror NEW-FILE` starts a mirror that has only the present rows.

## Tests

`TestAWalletOpensAfterAKillAsItStartsAMirror` fails. No test shows the others.
