# 583. `kestrel unpack` takes a node that has lost its credential back to its first start

Mended. 2027-01-08.

## How it showed

The first bundle was unpacked again, to get the credential back. That replaced `map.json` with the first version, which has no revocations, and put the file `founding` into a data directory that was in use. It was never released.

## Cause

A node counted as new if it had no credential.

## Fix

The bundle is refused if such a node has files of its own. The message says to renew the credential.

## Tests

`TestAFirstBundleIsNotUnpackedOverANodeThatHasLostItsCredential`.

## Cost

None.

## Attack

Nobody has attacked the fix yet.
