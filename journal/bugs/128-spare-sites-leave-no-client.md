# 128. The status counts a site as spare without which no client could start

Mended. 2027-01-05.

## How it showed

A second reader stopped the only validator of site b. The status said that any two sites could be lost. With d and e lost, every new client failed with `ErrTooFewSites`, and so did every wallet command.
The status still said only that payments were settling, which was true of clients that were already running. That breaks P50 of [the promises](../promises.md).

## Cause

Since the fixes of [bug 83](83-revocation-fails.md), a client that starts needs answers from validators at three sites. The status still asked only for one validator.

## Fix

Sites can be spared only if three are left at which a validator runs. If there are fewer already, the status names that as a problem.

## Tests

Two new cases of `TestDiagnosis` failed before.

## Cost

With one validator at each site, the loss of a validator now leaves one site to spare, and not two.

## Attack

The same reader stopped the validators of one, two and three sites, on real processes. The status spared one site, then none, and then said that no client can start. That agreed with what the wallet's commands could do.
