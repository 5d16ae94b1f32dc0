# 1383. A flood from many addresses keeps providers from connecting

Mended, where anything tells the provider from the flood. 2027-01-09. K49, from a review.

## How it showed

With one connection from each of a thousand addresses, a provider lost its handshakes.

## Cause

The address with most connections loses one, and in such a flood that is the provider's.

## Fix

Eight of a stranger's connections are not counted if it has a ticket, and eight more if a caller has been admitted from its address.

A flood from the provider's own address with its ticket sends the same first packet as the provider, so nothing before the handshake can tell them apart. The same goes for a new address with no ticket.
The quarter of a processor is the bound that we chose for handshakes: a lower one would only make providers wait longer.

## Tests

`TestAFloodFromManyAddressesDisplacesNoProvider`.

## Cost

A validator remembers up to 16 addresses for each caller, until it restarts.

## Attack

A second reader's report: "Read, and not run. No flaw was seen."
