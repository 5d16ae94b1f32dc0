# 1468. A returning site whose admin ports are blocked never learns of a move

Mended. 2027-01-09. K75 in the list of 1bac1a95, from a review.

## How it showed

In a test, a node had missed its peer's move. It refused the new host's links, and so could neither ask it for the map nor be told.

## Cause

[The fix for 136](136-returning-site-cannot-find-the-map.md) passed the copy only at the admin port.

## Fix

A node that has moved, and has no link to a peer that it would ask for the map, offers its copy at that peer's port. It names a protocol in the TLS handshake, which an earlier release passes over, so it needs no level. The copy proves itself.

## Tests

`TestANodeThatMissedAMoveIsGivenTheMapAtItsPeerPort`.

## Cost

While a site is away, each moved node dials each peer that it asks there once more in three seconds. A stolen credential of such a node can make one that missed the move check copies, one at a time.

## Attack

Nobody has attacked the fix yet.
