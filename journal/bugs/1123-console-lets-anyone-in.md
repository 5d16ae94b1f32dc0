# 1123. The console lets in every user of its machine

Mended. 2027-01-09. It is K40 in the list of bugs at 1bac1a95, from a reading of the manual.

## How it showed

Whoever could reach the port read the cluster's state, and in the demo could stop sites.

## Cause

It had no login.

## Fix

Every path begins with a random secret, which the command prints. We did not use a cookie, which a browser also sends to other users' ports on the same host.

## Tests

`TestWhoeverKnowsOnlyThePortCanNeitherReadNorPress`.

## Cost

A bookmark does not outlast a restart of the console.

## Attack

A second tester tried six paths without the secret, and each was refused.
