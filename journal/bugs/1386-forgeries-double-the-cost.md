# 1386. A few forgeries double the cost of everybody's signatures

Open. 2027-01-09. K50, from a review of the hot path.

## Cause

A forgery spoils its whole equation, and once equations waste more than they save, signatures are judged singly for a while.

## What was tried

We halved the equations at each failure, down to 128 signatures, and doubled them after eight had held. These are microseconds for a signature, with IFMA, in batches of 1,400: the least of six runs.

| one forgery in | never | 4,000 | 1,400 | 400 | 100 |
|---|---|---|---|---|---|
| as it is | 1.85 | 3.62 | 4.21 | 4.20 | 4.18 |
| with halving | 1.87 | 2.59 | 3.13 | 4.22 | 4.14 |

A forger needs only three or four times as many, which is far within the default limit, so we did not keep it.
The next to try is to give a forger's flow its own batches and its own verifier, at checkers too. That needs timing at the peak, since one bad customer would then cost a large honest provider its batching.

A plain call also costs more than its price. The published prices let a provider reach its limit with a call for each payment, so that price cannot rise. The cost stays in proportion to the limit.

## Tests

`TestRareForgeriesLeaveOtherSignaturesTheirEquations` shows it, and fails.

## Attack

None yet.
