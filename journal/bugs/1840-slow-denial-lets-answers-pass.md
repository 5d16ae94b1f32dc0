# 1840. A ledger that went back, and is slow to say so, has its answers passed on

Mended, by undoing 1601. 2027-01-09. A second reader of [1601](1601-ledger-check-holds-answers.md) showed it in a unit test. It was not run on real processes.

## Cause

Held answers pass half a second after the answer about the payment that was never made. If the denial takes longer, the validator has by then confirmed payments from a ledger that went back. Before 1601 it waited for three seconds.

## Tests

`TestALedgerThatIsSlowToDenyGetsNoConfirmationPassedOn` failed with 1601.
