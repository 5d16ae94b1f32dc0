# 1386. A few forgeries double the cost of everybody's signatures

Mended for forgeries. 2027-01-09. K50, from a review of the hot path.

## Cause

A forgery spoils its whole equation, and once equations waste more than they save, signatures are judged singly for a while.

## What was tried

We halved the equations at each failure, down to 128 signatures, and doubled them after eight had held. These are microseconds for a signature, with IFMA, in batches of 1,400: the least of six runs.

| one forgery in | never | 4,000 | 1,400 | 400 | 100 |
|---|---|---|---|---|---|
| as it is | 1.85 | 3.62 | 4.21 | 4.20 | 4.18 |
| with halving | 1.87 | 2.59 | 3.13 | 4.22 | 4.14 |

A forger needs only three or four times as many, which is far within the default limit, so we did not keep it.

## Fix

For two seconds after a provider's forgery, a validator first checks its payments by a verifier of their own. Only those that pass join the batch and go to the checker.
So a provider spoils about one batch in two seconds, however many forgeries it sends, and keeps its batching.

## Cost

In those seconds the validator verifies that provider's good payments twice, at the usual price. One bad customer of a large provider can keep that up. It has not been timed at the peak.

## What is left

A plain call also costs more than its price. The published prices let a provider reach its limit with a call for each payment, so that price cannot rise. The cost stays in proportion to the limit.

## Tests

`TestOnlyAProvidersFirstForgeryGetsAmongOthersSignatures` failed before.

## Attack

The fix was only read. It does not cover ten providers with one forgery each, so `TestRareForgeriesLeaveOtherSignaturesTheirEquations` stays as an expected failure.
