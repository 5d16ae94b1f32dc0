# 3600. One dead bank stops the receipts for all others

Mended. 2027-01-10. Found by running three banks' services.

## How it showed

With 40,000 receipts waiting for a bank that was down, a healthy bank had none of its own after 150 s.

## Cause

Each scan took the first 10,000 receipts that were due, whatever their host.

## Fix

[A queue for each host](../receipt-queues.md), which also has the measurements.

## Tests

`TestAHostThatDoesNotAnswerIsOnlyProbedAndGetsEverythingOnceItDoes` and `TestAHostThatTakesReceiptsSlowlyGetsMoreAtOnce`. The first has a small pile, and fails on the old code because each receipt of it is tried.
