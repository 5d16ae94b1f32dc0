# 1473. Small faults of restores, anchors and rotations

Mended in part. 2027-01-09. K73, K113 and K115 in the list of 1bac1a95, from reviews.

## How it showed

1. After a restore that had lost a version of the coin key, `recheck` said "try again" for good.
2. A new host inherited `--anchors data`, which was the operator's word for other disks.
3. Under systemd, `vouch --name` proved nothing before any replica had started since the boot.
4. `authority status --wait` waited without end for a caller that never called again.

## Cause

1. It asked about the lost payments' coins. A validator cannot tell a lost version from one that it has yet to get.
2. The choice was taken to be the site's.
3. `/run/kestrel` did not exist yet, so the anchor went elsewhere.
4. The wait had no bound.

## Fix

1. It needs no answer about the coins of a payment that the cluster calls lost.
2. It gets `memory`, and the command says why.
3. The package has systemd make that directory at each boot.
4. It exits with 1 after ten minutes without progress, and names the callers.

## Tests

`TestRecheckEndsThoughTheRestoreHasLostACoinKey`, `TestANewHostInheritsNoWordForAnothersDisks` and `TestTheWaitForACallerThatNeverCallsEnds`. The third fix has not been tried under a real systemd.

## Cost

A move to a new host needs `--anchors data` again.

## What is left

Any other question about such a coin still gets "try again", as does `recheck` for a receipt that an earlier release took.

## Attack

Nobody has attacked the fix yet.
