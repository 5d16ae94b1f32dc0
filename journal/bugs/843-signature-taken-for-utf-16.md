# 843. A phone's signature is refused if it begins like a byte order mark

Mended. 2027-01-09. X32, found by an outside test of what Kestrel relies on.

## How it showed

`wallet sign` refused 64 plain bytes that began with FF FE or FE FF.

## Cause

The file was decoded as text first.

## Fix

The bytes are tried as they are, and then as UTF-16. A key's plain bytes cannot begin so.

## Tests

`TestASignaturesFileMayBeginLikeAByteOrderMark`.

## Cost

None.

## Attack

A second tester ran the first script again, and it held.
