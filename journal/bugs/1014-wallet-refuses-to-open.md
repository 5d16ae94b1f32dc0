# 1014. A wallet refuses to open after some accidents, and its files never shrink

Mended in part. 2027-01-09. Listed as K72, K109 and K141, by a review of the known issues.

## How it shows

A wallet does not open after a kill while it starts a mirror, while the old mirror cannot be looked at, or with a damaged file of over 2 GiB. Each error says what to do.
A mirror keeps every change, and from Go 1.27 on the service's scheduler of HTTP/2 is ignored.

## Cause

The wallet cannot tell an unfinished or unreachable mirror from one that has the only record of some coins, so it leaves that to its owner.

## Fix

- A store replaces a file at its new mirror's path that has had no commit, or that is an unfinished mirror from just where the store stands. Neither has anything that the store lacks.
- A mend searches the damaged file 64 MiB at a time, and keeps it by a hard link, so it has no limit of size.
- `deploy/release` builds with the tag `http2legacy`. We had no Go 1.27 to try that with, and a plain `go build` still lacks it.

## Tests

`TestAStoreGoesOnAfterAKillAsItStartsAMirror`, `TestAWalletOpensAfterAKillAsItStartsAMirror`, `TestAFileOfAnySizeIsMended`, `TestAFileOfOverTwoGiBIsMended`.

## What is left

An old mirror that cannot be looked at may be in use by another copy, and a replaced mirror is promised to be refused. `TestOldMirrorThatCannotBeLookedAtIsNotTakenForGone` requires that refusal, so it stays (`TestANewMirrorIsStartedThoughTheOldOnesFailedDiskIsMounted` fails).

Files still never shrink. That breaks no promise, and no fix has been tried. `wallet mirror NEW-FILE` and `wallet passphrase` write files that have only the present rows.

## Attack

A second reader's report: "Only read; found nothing."
