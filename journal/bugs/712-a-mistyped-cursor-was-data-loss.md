# 712. A mistyped cursor was reported as lost data

Fixed. 2027-01-08. Found by [the trial from the manual](../newcomer-trial.md).

## How it showed

`Feed` with the cursor `abc` gave `data_loss` and HTTP 500, with the advice to read the feed from the start. So would `0`, or a true cursor that was read from a file with its line end.
A program that followed the advice could book every line twice.

## Fix

Text that no store can have returned gives `invalid_argument`, and so does another owner's cursor in `Statement`. A well-formed cursor that names no line still gives `data_loss`.

## Tests

The test of the feed in `wallet/bank_test.go`.
