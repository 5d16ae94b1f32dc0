# 218. A proxy may cache "unspent"

Mended. 2027-01-08.

## How it showed

The answer to a GET of `Coins` had no `Cache-Control`, so a provider's proxy was free to keep it, and to call a spent coin unspent. No proxy was run.

## Cause

Connect leaves that header to the server.

## Fix

`listen.ServeHTTP` gives every answer `Cache-Control: no-store`, at the API port, the admin port and the console.

## Tests

`TestNoAnswerAboutACoinMayBeCached`.

## Cost

One header.

## Attack

No second tester has attacked the fix.
