# 2081. `Dial` does not wait for sites that are down

Mended. 2027-01-09. An outside test of the core found it on real processes. No answer was wrong.

## How it showed

While validators were down for 3 s, `Dial` failed within 0.1 s, though it promises to wait 18 s (PR11). If no site answered, the error was not `ErrTooFewSites`.

## Cause

It made one attempt, which ended as soon as every connection had been refused.

## Fix

It repeats the attempt for 18 s, or until its context ends, and then fails with `ErrTooFewSites` and the reasons. A wrong cluster, or a credential that a majority denies, still ends it at once.

## Cost

With the cluster down, or with certificates that fail the handshake, a program or command now fails after 18 s or its `--timeout`, and not at once. `wallet revoke` and `wallet refunds`, which can do without the cluster, still make one attempt.

## Tests

`TestDialWaitsEighteenSecondsForThreeSites` fails without the fix. In the outside test `Dial` now succeeds after 3.3 and 3.7 s.

## Attack

With the cluster down, nine commands were run as real processes. Their exit codes were as documented, and `--timeout`, SIGINT and SIGTERM ended the wait. It found [bug 2201](2201-a-waiting-service-holds-its-file.md), so `wallet serve` now makes one attempt too. Four tests that expect `ErrTooFewSites` would have passed had no site answered at all, and now rule that out.
