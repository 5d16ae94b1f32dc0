# 185. A `Serve` that ends late removes its successor's socket

Mended. 2027-01-06.

## How it showed

A tester of the wallet found it. A program closed its store, opened and served it again, and only then ended the first `Serve`.
Every command then failed with "another command is using" the file, in three runs of three. No money was at risk.

## Cause

As it ended, `Serve` removed whatever socket had the name.

## Fix

It removes only the socket that it made.

## Tests

`TestServeThatEndsLateLeavesItsSuccessorsSocket` fails without the fix. In the tester's steps, the commands now work in three runs of three.

## Cost

None.

## Attack

A second tester's program closed, opened and served its store 21 times, and only then ended all the earlier calls of `Serve`. The real command still reached the store, in three runs of three. Nothing was found.
