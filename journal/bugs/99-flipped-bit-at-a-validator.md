# 99. A flipped bit at a validator loses a coin

Mended. 2027-01-05.

## How it showed

[The design of the guards](../two-witnesses.md#what-is-left-1) admitted it, and a test then showed it: the payment was confirmed, and its payee could not spend the coin.

Second readers then found the same for look-ups and questions, and for the coin keys.

## Cause

Only one validator sees a request. No other node can tell that the request, its answer or the link between them has changed while it waited there.

## Fix

Whatever waits at a validator and can decide an answer is kept twice or with a checksum. If it has changed, the validator stops, and the client turns to another.

| what waits | what a flip did | when it is checked |
|---|---|---|
| a payment's bytes, and its signatures in an open batch | A valid payment was called invalid. | When they are used. A signature that fails in a group is also verified again by itself. |
| a swap | A coin was lost. | Each time that it is sent or asked about. |
| a question or a look-up | "Expired" or "absent" was said wrongly. | On the way to the node's loop, when it is sent or answered there, and before the call returns. |
| a place in a call, or a number in a stream | A payment or a coin got its neighbour's answer. | At each use. |
| an answer | Any answer could become another. | When it is handed to the HTTP server. |
| the coin keys, the network's id and the issuer | Every later hash or tag was wrong. | After each batch, by hashing a fixed coin again. |
| an audit's tallies | The audit did not balance. | When they are changed, sent or added up. |
| a frame, in the transport or before the loop, at any node | Any of these. | A checksum goes with the frame from the sender's queue to the receiver. A frame that fails it breaks its link, and so counts as lost. Another checksum guards it from there to the loop. |

Three things are still not guarded, and they are why every host needs error-correcting memory. One is a value in the microseconds in which it is computed, encoded or decoded, which only a second site's check of each payment could guard.
Another is pointers and lengths. The third is the buffers of the HTTP server, which hold a provider's bytes between TLS and our code: the provider API has no checksum of its own.

## Tests

Each failed before its guard: `TestAFlippedBitAtAValidatorLosesNoCoin`, `TestAFlippedBitInAWaitingLookUpCallsNoCoinAbsent`, `TestAFlippedBitInAWaitingQuestionCallsNoPaymentExpired`,
`TestAFlippedBitGivesNoPaymentItsNeighboursAnswer`, `TestAFlippedBitGivesNoLookUpAnothersAnswer`, `TestAnAnswerThatChangesWhileItWaitsIsNotSent`, `TestAFlippedBitInAnOpenBatchChangesNoVerdict`,
`TestTheGatewayStopsBeforeItAnswersFromAValueThatHasChanged`, `TestAPaymentThatHasChangedIsNotAskedAbout`, `TestAFlippedBitInAKeyChangesNoSwap`, `TestKeysThatHaveChangedMakeNoHasher`,
`TestAFlippedBitInATallyUnbalancesNoAudit`, `TestAFrameThatChangesWhileItWaitsIsNotDelivered` and `TestWhatChangesWhileItWaitsForTheLoopStopsTheNode`.

The planted bugs are `waiting-swap-is-not-checked`, `waiting-question-is-not-checked`, `waiting-look-up-is-not-checked`, `waiting-answer-is-not-checked`, `coin-key-is-not-checked` and `changed-frame-is-delivered`.

## Cost

**The protocol changes:** the header of each piece of a frame grows from 16 bytes to 20. Each payment is summed six times at its validator, and each frame four times on its way.
A forged payment that spoils a group costs one more verification.

## Attack

A second reader found that the first fix covered payments only, and not look-ups or questions. Another found that the second left out the keys, and wrote `TestAFlippedBitInAKeyChangesNoSwap`. Both are mended.

That reader also went through every new check for an input by which a caller could make it fail, and so stop a sound validator, and found none. The guards of the audit were only read.

No test failed when the gateway's check of its keys after look-ups and questions was taken out. `TestAWorkerWhoseKeysHaveChangedAsksNothing` now does. The five new planted bugs were seen to be caught.
