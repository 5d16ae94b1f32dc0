# 1761. An old copy calls a capture unpaid after its deadline

Mended. 2027-01-09. An outside test of the clients found it.

## How it showed

The repeat of a confirmed capture exited with 1.

## Cause

For a token that it had taken, the wallet refused without asking about the coin or the marks.

## Fix

A capture looks for marks as other payments do, and asks about the coin before any refusal.

## Tests

`TestAnOldCopyDoesNotCallACaptureUnpaidAfterItsDeadline`.

## Cost

In an outage, a late capture gives `ErrMaybePaid`.
