# 1015. One lost page of a store loses a payment's change

Mended. 2027-01-09. A test of salvage found it, once [marks](../wallet-marks.md) had moved the store's pages.

## How it showed

`TestSalvageAndTheReceiptsRecoverEverythingAfterOneLostPage` failed in one run of three. With the mirror gone and one page of the store wiped, a salvage lacked a payment and its change.

## Cause

Only the mirror kept a payment twice. The test had passed for the store because a free page happened to have an older copy of the row.

## Fix

The store keeps a spare of each payment's row in a bucket of its own. A salvage reads every page, so it finds that with no change. Payments that an earlier release saved get no spare.

## Tests

`TestNoOneLostPageOfAStoreLosesAPaymentsChange`, which first rewrites the file so that it has no older copies.

## Cost

Each payment's row takes twice its room, and a second page is written for it. The effect on a busy service was not measured.

## Attack

Nobody has attacked the fix yet.
