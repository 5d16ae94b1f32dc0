# 167. A mirror's path that is not UTF-8 is saved as another

Mended. 2027-01-06.

## How it showed

A second reader of [bug 132](132-served-store-changes-a-name.md) found it. `kestrel wallet mirror` took a path in Latin-1, and the wallet then did not open.
Once yet another mirror was named, the one before was left unmarked, and a plain restore from it lacked a coin.

## Cause

The store keeps the path in JSON, which replaces each byte that is not UTF-8.

## Fix

A mirror whose absolute path is not UTF-8 is refused before anything is written.

## Tests

`TestMirrorWhosePathIsNotUTF8IsRefused` fails without the fix. In the reader's steps the command is now refused, and the wallet goes on with the mirror that it had.

## Cost

A mirror that is at such a path already must be moved before it can be used, for a restore too.

## Attack

Another reader found a second way in which the path is changed. That is [bug 176](176-mirror-under-a-symbolic-link.md), which has since been mended.
