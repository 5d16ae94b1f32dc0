# 2102. What is taken as the disk fails reads as refused

Mended. 2027-01-09. An outside test of the clients found it.

## How it showed

`receive`, `take-token` and `reclaim` exited with 1 when a sync failed, though they had taken effect.

## Cause

Only calls that pay told a failed write from a refusal.

## Fix

`Take` and `TakeToken` give `ErrPending` if the store has stopped, so the commands exit with 4.

## Tests

`TestWhatIsTakenAsTheDiskFailsDoesNotReadAsRefused`. The cases were also rerun on real processes.

## Cost

None. As in [1801](1801-unanswered-sale-reads-as-refused.md), the repeat of such a sale shows its result only if it has a key.

## Attack

Real runs of `receive`, `take-token`, `reclaim` and `pay-list` had their syncs fail from each of six to ten points. No exit code was wrong.
