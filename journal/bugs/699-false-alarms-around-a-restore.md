# 699. The independent check raises two false alarms around a restore

Open. 2027-01-08. Both are faults of the check, which showed in [runs r208 and r209](../promises.md#the-check-of-f496aaf8).

**Rule 25** allows `LOST_IN_RESTORE` only for a payment that was sent before the wallets had rechecked. Within 0.3 s after that, the examiner sent one whose expiry was eight seconds past, and got that reason.
Neither had ever been confirmed. The reason is right if the expiry fell in the restore's span, which ends where the new cluster's time begins.
That is inferred from how lately the cluster had started, since the record has expiries only by the tester's clock. It should hold the span and the true expiries.

**Rule 9** wants an abandoned payment's coins to be read after its answer. Two payments were confirmed just before the seconds that a restore may take back, so their reads were dropped, and they counted as never resolved.
Both were confirmed again after each restore.
