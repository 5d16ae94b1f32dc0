# 1600. Asking a second site doubles the work, so one machine misses the peak

Mended at level 2, but for some waits. 2027-01-09. It came with the cure of K51 ([1380](1380-one-validator-fools-the-client.md)), and a run at the peak found it. It was never released.

## How it showed

With the Go client's defaults, one machine settled 141,000 to 167,000 payments a second, where we promise 170,000 (W9). Payments waited up to 6 s.

## Cause

After the first answer, the client sent the whole payment to a second site. So it was verified and stamped twice, and looked up through the log.

## Fix

The client sends the payment to one site, and at once sends its 40-byte reference to another. The coordinator's leader holds that question, and answers both validators together.
A full copy follows only if the two differ, the first says "invalid", or questions go unanswered. [The options](../client-defaults.md).

The benchmark now runs with the client's defaults, and so do the payments of two of the five providers in `chaos`. A client passes on only what two sites agree on, so it counts contradictions in `Stats.Disputes`, and one fails either.

## Tests

`TestASecondSitesWordCostsNoCopyAndNoRoundTrip`, `TestALiarEndsNoPaymentThatIsAskedAbout` and the others in its file, `TestAQuestionThatComesBeforeItsPaymentSharesItsAnswer` and `TestAStreamsRefsAreNumberedAndAnsweredLikeItsPayments`.
The planted bug is `question-and-copy-of-one-site-agree`. The simulator's random runs send no such questions.

## What is left

At the peak, one machine now settles all 170,000 a second. But in three runs the median was 240 to 262 ms, the longest wait 551 to 651 ms, and the loss of two sites cost 1.17 to 1.45 s. We promise 0.24, 0.6 and 1.2 s.

## Cost

About 10 ms and 5 µs a payment, over one site's word. A question counts against the provider's limit at the second validator. Below level 2, the client still sends full copies.

## Attack

On real processes, badly signed twins sent before, beside and after twelve payments were all called invalid. Lying validators, pruned outcomes, the rate limit and memory were only read.
