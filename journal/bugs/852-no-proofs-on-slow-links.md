# 852. No site gives a proof once round trips pass a second

Mended. 2027-01-09. Found by a check of a record of clients' requests.

## How it showed

With round trips of 1.15 s, payments settled, and `Proofs` had no second site.

## Cause

A poll waited one second, whatever the links.

## Fix

That wait is stretched by the measured round trip, for `Authorities` and `Lineage` too. `Authorities` no longer gives silence as an empty list.

## Tests

`TestProofsAreAwaitedOnSlowLinks`.

## Cost

A short answer takes longer on slow links.

## Attack

A second tester ran the first script again, and it held.
