# 2540. `unpack` takes a replaced authority's bundle, if its replacement came from an old `ca.pem`

Mended. 2027-01-10. The attack on the fix of [2500](2500-an-authority-that-is-dated-ahead.md) found it. That fix caused it, and no release had it. It broke N2.

## How it showed

An authority was replaced. Then the operator's directory was put back from an earlier copy, as after its theft, and the authority was replaced again.
A host that had the second bundle took the first once more, and so went back to the authority that the thief has.

## Cause

Both successors begin one second after the same authority, and neither has retired the other.

## Fix

Of two that begin together, the one that ends later is the later.

## Cost

`unpack` refuses a replacement from an old `ca.pem` that ends before the authority in service, as with a shorter `--valid-for`. Since 2500 it also does so if an earlier release made the one in service.
The operator then takes `ca.pem` from a host, and replaces again. That also keeps the old backups readable.

## Test

`TestTwoSuccessorsFromCopiesOfOneTrustAreInOrder` failed before. The real case now holds.
