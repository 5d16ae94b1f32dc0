# 587. An old or mistyped `offline/` is used without a word

Mended. 2027-01-08.

## How it showed

After a rotation, a copy from before it was still taken for `kestrel bundle` and `restore fetch`. No node could start from their bundles, and a restore gives a replica's state to one bundle only. With a mistyped `--offline`, `authority replace` made that directory, and put the only new key in it. It was never released.

## Cause

The key was not compared with `ca.pem`.

## Fix

It is, and the directory must exist.

## Tests

`TestOnlyTheRightOfflineDirectoryIsUsed`.

## Cost

None.

## Attack

Nobody has attacked the fix yet.
