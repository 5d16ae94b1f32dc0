# 209. A request is paid again when it is pasted a little differently

Mended. 2027-01-08.

## How it showed

A request for 250 was paid as printed, then with a space after it, with a full stop, and without its last character. The wallet paid 1,000, all to one address.

## Cause

The wallet knew a request by its address, amount and reference together. The reference comes last in the URI, and had no checksum.

## Fix

A request is known by its address: see [paying at most once](../paying-once.md). Surrounding space, line ends, invisible marks and an address's case are ignored in requests, addresses and receipts.
A new request also has a checksum, since a changed digit of the amount was otherwise paid as written. Older wallets ignore that field.

## Tests

`TestARequestIsKnownByItsAddress` includes a request that a store of version 4 has paid. `TestDamageToARequestIsHarmlessOrRefused` cuts, drops, adds and changes a character at each place.
`TestPastedTextReadsLikeCleanText` and `TestTheWalletsCommandsForgiveTheirUsersSlips` have the rest. The planted bug is `wallet-request-known-by-its-text`.

## Cost

A payee who uses one address for many requests, against the guide, is paid only for the first. The payer is told so, and can pay the address.

## Attack

Nobody but its author has tried the fix yet.
