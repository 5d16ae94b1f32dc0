# 841. A receipt is posted again and again on a dead connection

Mended. 2027-01-09. X29, found by an outside test of what Kestrel relies on.

## How it showed

The connection to a payee went silent, and a receipt took 197 s.

## Cause

Nothing tested a connection of HTTP/2. With HTTP/1, each try used up one more dead connection of the pool.

## Fix

A silent connection is pinged, and an idle one closed, within the time of one post. The same case now takes 21 s at most.

## Tests

`TestAReceiptIsNotPostedAgainOnADeadConnection`.

## Cost

A new handshake after ten idle seconds.

## Attack

A second tester ran the first script again, and it held.
