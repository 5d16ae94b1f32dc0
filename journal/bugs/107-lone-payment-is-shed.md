# 107. A provider's only payment is refused as an overload

Mended. 2027-01-05.

## How it showed

In a full run of CI, with `KESTREL_SEED=1376753783`, `TestAbusiveProviderDoesNotShutOutItsNeighbour` failed again after the fix of [bug 106](106-starved-validator-says-try-again.md).
During the streams of empty payments, two honest payments of 15 were told "overloaded". They had been sent one at a time.

## Cause

A queue is full if its wait keeps rising and its size does not fall. A queue that always holds one payment meets that when the worker gets ever less of a core.
A model shows this. We infer that it is what happened in CI, where the builds of the planted bugs had just begun.

## Fix

A provider that has no more waiting than an equal share of one batch is not the cause of an overload. Its payments have waited for a worker, and are judged only when a worker has come, so refusing them shortens no wait.
The limit on the wait therefore applies only to what a provider has beyond that share. The rest is refused only if it has waited two seconds and the batch that is being taken leaves it behind too.

Our first fix spared only a provider's lone payment, for two seconds. That special case is gone.

We also tried starting the planted bugs only after the step `long`. A second reader judged that this eased the test, so we undid it.

## Tests

`TestAProvidersOnlyPaymentIsNotRefusedAsAnOverload` failed before the first fix, and `TestAStarvedWorkerRefusesOnlyTheProviderThatHasMoreThanItsShareWaiting` before the second.
`TestALateJobThatIsLeftBehindIsRefusedHoweverSmall` keeps the wait bounded.
With the second fix, the test that first showed the bug passed eight times of eight on four cores: twice beside the planted bugs' builds, and six times as two clusters at once beside four busy test processes.

## Cost

Under a true overload, about one batch of payments waits at a validator where it would have been refused sooner. That is 384 KiB, or about 50 ms of one core. After a long stall, up to a batch is verified that its clients may already have sent elsewhere.

## Attack

A second reader read the first fix and ran nothing. The second fix answers the first two points below. No way to abuse it was found: the exception covers one payment of a provider, more streams gain nothing,
the fair order is unchanged, and the wait is still bounded by two seconds. But the fix is narrow.

- The false verdict is still reached and kept, because `Watch` runs as before. Once the provider has a second payment waiting, in any flow, or sends two in one job,
  the low limit applies again, even to the payment that was spared until then. A provider that always has two waiting can be refused just as before.
- A lone payment that waits for over two seconds is still refused.
- The cause in CI is inferred. With the fix, the test passed eight times of eight beside the planted bugs' builds, and then in a whole run of CI.

Another reader read the second fix. More streams gain a provider nothing, and a job that is left behind is still refused after two seconds.
A lone payment is no longer spared if it is larger than its provider's share, which with four providers waiting is 96 KiB.

That reader saw the tests of both fixes fail with the share taken out.
