# 1801. A sale that the service did not answer reads as refused

Mended. 2027-01-09. An outside test of the clients found it.

## How it showed

The service was killed during `wallet receive`, which exited with 1 though the coin was taken. So did the repeat. `take-token` exited with 1 if it could not print.

## Cause

Only calls that pay told a missing reply from a refusal, and the two commands passed no key to the wallet.

## Fix

A missing reply gives `ErrPending` and exit code 4. Both commands take `--idempotency-key`. `take-token` exits with 5 if it cannot print.

## Tests

`TestASaleWithNoReplyMayHaveBeenTaken`. For `take-token`, `TestATokenWithNoReplyMayHaveBeenTaken` and `TestTakeTokenSaysWhetherItHasTakenTheToken`.

## Cost

None.

## Attack

The original case holds on real processes. A failing disk gave the same wrong exit code ([2102](2102-failed-write-reads-as-refused.md)).
