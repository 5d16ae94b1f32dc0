# 211. An old wallet file passes its check, and then sells and pays twice

Mended. 2027-01-08.

## How it showed

A shop's and a payer's wallet files were put back from a backup. `check` passed both. The shop took one receipt again, and the payer paid one request again.
The same happened with mirrors, if the mirror's disk had been away when a new mirror was started. A lost file lost its change.

## Cause

There was no mirror by default, and the cluster can show an old copy only if one of its coins has been spent. A mirror that is away cannot be marked as replaced.

## Fix

A mirror by default, a note of the current mirror beside the store, and a note of the last commit in the user's cache directory: see [the default mirror](../default-mirror.md).

## Tests

Those of `wallet/default_mirror_test.go`. `TestTheWalletsCommandsForgiveTheirUsersSlips` runs the three forms through the commands.
The planted bugs are `wallet-note-is-ignored` and `wallet-directory-put-back-is-current`.

## Cost

A wallet is two files, and each change waits for both. The journal's entry has the times.

## Attack

Nobody but its author has tried the fix yet.
