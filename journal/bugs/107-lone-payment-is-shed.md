# 107. A provider's only payment is refused as an overload

Mended, for a lone payment. 2027-01-05. Other refusals on a starved host are a part of [bug 75](75-scarce-processors.md).

## How it showed

In a full run of CI, with `KESTREL_SEED=1376753783`, `TestAbusiveProviderDoesNotShutOutItsNeighbour` failed again after the fix of [bug 106](106-starved-validator-says-try-again.md).
During the streams of empty payments, two honest payments of 15 were told "overloaded". They had been sent one at a time.

## Cause

A queue is full if its wait keeps rising and its size does not fall. A queue that always holds one payment meets that when the worker gets ever less of a core.
A model shows this. We infer that it is what happened in CI, where the builds of the planted bugs had just begun.

## Fix

A payment that is all that its provider has waiting is refused only after the longest wait, which is two seconds.

We also tried starting the planted bugs only after the step `long`. A second reader judged that this eased the test, so we undid it.

## Tests

`TestAProvidersOnlyPaymentIsNotRefusedAsAnOverload` failed before.

## Cost

Under a true overload, each provider may have one payment wait for up to two seconds where it would have been refused sooner.

## Attack

A second reader read the fix and ran nothing. No way to abuse it was found: the exception covers one payment of a provider, more streams gain nothing,
the fair order is unchanged, and the wait is still bounded by two seconds. But the fix is narrow.

- The false verdict is still reached and kept, because `Watch` runs as before. Once the provider has a second payment waiting, in any flow, or sends two in one job,
  the low limit applies again, even to the payment that was spared until then. A provider that always has two waiting can be refused just as before.
- A lone payment that waits for over two seconds is still refused.
- The cause in CI is inferred. With the fix, the test passed eight times of eight beside the planted bugs' builds, and then in a whole run of CI.
