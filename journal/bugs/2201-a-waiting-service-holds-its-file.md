# 2201. A service that waits for the cluster keeps other commands from its file

Mended. 2027-01-09. An attack on the fix of [bug 2081](2081-dial-does-not-wait.md) found it on real processes. That fix had caused it. No answer was wrong.

## How it showed

With the cluster down, `wallet serve` held its file for 18 s. Meanwhile `wallet revoke` and `wallet balance` failed with "another command is using" it. Under a supervisor that would last for most of the outage.

## Cause

The service opens its file, then dials, and serves other commands only afterwards.

## Fix

It makes one attempt, as it did before, and leaves the next to its supervisor.

## Cost

None against the last release. Other commands that need the cluster still hold the file while they wait, but nothing restarts them.

## Tests

`TestAServiceDoesNotHoldItsFileWhileTheClusterIsDown` fails without the fix.
