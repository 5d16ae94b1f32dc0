# 699. The independent check raises two false alarms around a restore

Open. 2027-01-08. We take both for faults of the check. They showed in [runs r208, r209, r214 and r215](../promises.md#the-check-of-f496aaf8).

**Rule 25** allows `LOST_IN_RESTORE` only for a payment that was sent before the wallets had rechecked. Within four seconds after that, the examiner sent ten in all whose expiries were eight seconds past, and they got that reason.
None had ever been confirmed, and in r215 the next such payments were called expired. The reason is right if the expiry fell in the restore's span, which ends where the new cluster's time begins.
That is inferred from how lately the cluster had started, since the record has expiries only by the tester's clock. It should hold the span and the true expiries.

**Rule 9** wants an abandoned payment's coins to be read after its answer. Six payments were answered just before the seconds that a restore may take back, so the checker dropped their reads.
The record of r215 has those reads, within 0.3 s of the answers.
