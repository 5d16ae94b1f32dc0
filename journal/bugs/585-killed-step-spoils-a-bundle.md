# 585. A step of a rotation that is killed spoils a bundle, even once it is run again

Mended. 2027-01-08.

## How it showed

`kestrel unpack` said that the bundle was none. It was never released.

## Cause

The killed run left a temporary file in it.

## Fix

`kestrel unpack` passes over such files.

## Tests

`TestABundleWhoseWritingWasKilledOnceCanBeUnpacked`.

## Cost

None.

## Attack

Nobody has attacked the fix yet.
