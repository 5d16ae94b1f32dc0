# 287. A job with no $HOME pays twice after its directory is put back

Mended. 2027-01-08.

## How it showed

With `$HOME` unset, a key was paid, the wallet's directory was put back, and the same key was paid again.

## Cause

Go finds the cache directory only from the environment. Without it the wallet silently kept no note.

## Fix

The wallet falls back on `.cache` in the home directory of the user's account.

## Tests

`TestAProgramWithNoEnvironmentStillHasACacheDirectory`.

## Cost

A user with no writable home still has no note.

## Attack

[The wallet's review](../wallet-review.md) found it and wrote the fix. Nobody else has tried that yet.
