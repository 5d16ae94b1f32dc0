# 420. One flipped bit in a count passed a forgery

Mended. 2027-01-08. It was never released.

## How it showed

By reading, in the [review of the hot path](../hot-path-review.md). `TestAFlippedCountPassesNoForgery` then passed a forgery with each of the four bits that it flips.

## Cause

Signatures join an equation as they come, and a count says how many have. That count waits in memory for as long as the batch does.
If a flipped bit raised it, the next few signatures never joined, and were called good on the equation's word.
Before the equation, the only thing that waited was a verdict, which is kept twice for this very reason.

It takes a fault of memory in one word while a forgery is in the same batch, so it was most unlikely to happen.

## Mend

The equation has a count of its own. The two are compared whenever signatures join it, which is also just before it is judged, and the process stops if they differ.

Nothing else that waits there can pass a forgery. A changed point or scalar makes the equation fail, and then each signature is judged by itself.
