# 845. Five small wrong answers of the service

Mended. 2027-01-09. Found by an outside test of the wallet and the service, and an outside test of what Kestrel relies on.

## How it showed

- `/health` passed after the mirror had been renamed.
- A `Feed` that was waiting when its caller was revoked returned a later line. A payment whose body ended after the revocation was made.
- A chunked body over the limit got 429, which says to repeat it.
- JSON in another character set got a bare 415.
- The manual lacked 504.

## Cause

The files were looked at only by a commit, and the token only with the headers. The other answers were the library's own.

## Fix

The health check and the service's own watch look at the files. The token is checked again at the end of the body, and after each reading of the feed. The two bad calls get 400 and their cause.

## Tests

`TestAServiceWhoseMirrorHasGoneIsNotHealthy`, `TestRevokingACallerEndsItsWaitingCalls`, `TestACallThatCanNeverPassIsToldWhy`.

## Cost

One more hash of the token for each call.

## Attack

A second tester ran the first script again, and it held.

The test of the health check then failed once in CI. The check skipped its look whenever other work held the files, though that work might have looked before the rename. It now waits up to two seconds for its turn.
