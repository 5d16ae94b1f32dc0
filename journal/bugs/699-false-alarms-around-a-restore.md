# 699. The independent check raises two false alarms around a restore

Mended. 2027-01-09. They showed in [runs r208, r209, r214 and r215](../promises.md#the-check-of-f496aaf8).

**Rule 25** allows `LOST_IN_RESTORE` only for a payment that was sent before the wallets had rechecked. Within four seconds after that, the examiner sent ten in all whose expiries were eight seconds past, and they got that reason.
None had ever been confirmed, and in r215 the next such payments were called expired. The reason is right if the expiry fell in the restore's span, which ends where the new cluster's time begins.
That is inferred from how lately the cluster had started, since the record has expiries only by the tester's clock. It should hold the span and the true expiries.

**Rule 9** wants an abandoned payment's coins to be read after its answer. Six payments were answered just before the seconds that a restore may take back, so the checker dropped their reads.
The record of r215 has those reads, within 0.3 s of the answers.

## The cause, shown, and the fix (K116)

Both were the check's faults, and no confirmed payment was lost. The record now has each payment's signed expiry, and the span that the new cluster publishes.
`--plan restore-alone,restore --small --rate 60 --seed 5` broke rule 25 before the change. After it, that run had one payment that was first sent after the recheck and called lost.
It was one of the examiner's late ones, had never been confirmed, and expired in the span's last second. `docs/restore.md` promises just that reason.

Rule 25 now goes by the expiry. `LOST_IN_RESTORE` is allowed only inside the span, and `EXPIRED` only outside it, which was not checked before.
The span is not taken on trust. It must end within a window and four seconds of the fetch, and as before it excuses nothing that expired over 30 seconds before the loss.
Rule 9 now counts a look-up that a restore took back, since it shows all the same that the coin was free.

Tests: `TestOnlyTheExpiriesOfARestoresSpanAreCalledLost` and `TestALookUpInARestoresLastSecondsEndsDoubt`.
The run above then kept every rule but 11 and 12. Those judge waits, and the machine's load was 300, so a wholly clean run has yet to be seen.
