# 2103. An old copy denies a payment that a device has signed

Mended. 2027-01-09. An outside test of the clients found it.

## How it showed

After the machine was put back, the repeat of a confirmed `Sign` gave 404.

## Cause

`Sign` took a missing row for a payment that was never made.

## Fix

It asks whether the wallet may have lost history, as a refund does for its sale. `Cancel` by id is unchanged: it says only that no such payment is pending.

## Tests

`TestAnOldCopyDoesNotDenyAPaymentThatADeviceSignsAgain`. The case was also rerun on real processes.

## Cost

A wallet that has ever lost history doubts every id that it does not know.

## Attack

The change was read, and its case was rerun on real processes. Nothing was found.
