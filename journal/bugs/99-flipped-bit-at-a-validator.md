# 99. A flipped bit at a validator loses a coin

Partly mended. 2027-01-05. Payments are guarded, and questions are not.

## How it showed

[The design of the guards](../two-witnesses.md#what-is-left-1) admitted it, and a test then showed it: the payment was confirmed, and its payee could not spend the coin.

## Cause

Only one validator sees a payment. It hands on the hashes of the coins, and nothing guarded those while they waited there for their signatures to be checked and for the next batch.

## Fix

A swap gets a checksum as soon as it is hashed, which is checked each time that it is sent. If it has changed, the validator stops, and the client sends the payment to another.
A flip in the microseconds in which a value is computed or encoded would still pass, unless a second site checked each payment. That is why every host needs error-correcting memory.

## Tests

`TestAFlippedBitAtAValidatorLosesNoCoin`, and the planted bug `waiting-swap-is-not-checked`.

## Cost

Two checksums for each payment, and eight bytes in memory. No message changes.

## Attack

A second reader found, by reading, that the checksum covers payments only. The hash of a coin that is looked up, and the expiry in a question about an outcome, are not guarded while they wait at a validator for a repeat.
A flip in one could give a wrong "absent" or "expired" to that one call. It changes no coin, and asking again gives the right answer.
`TestAFlippedBitInAWaitingLookUpCallsNoCoinAbsent` shows that, and is expected to fail. The same checksum is the fix that is left to try.
