# 49. The wallet calls a settled payment unsent, not made or failed, and a cancelled one paid

Mended. 2027-01-05.

## How it showed, and the causes

The third outside trials found five cases.

1. `wallet status ID` said that it had sent no such mint. The id of a pending order is its first copy's, and another copy had settled.
2. A payment that settled returned an error that was `ErrPending` and also `ErrStale` or `ErrDamaged`, which say that nothing was paid.
3. A cancelled refund counted as paid for ever, if its outcome was pruned and it was finished before its cancellation.
4. A transfer expired and gave its coins back, while its cancellation could still spend them. The wallet then took itself for a stale copy.
5. `wallet pay` said only "no space left" when it had paid and could not print.

## Fix

1. A payment keeps the id that it was saved under, and `status` finds it by either.
2. From the calls that pay, an error that is `ErrPending` is nothing else.
3. A transfer and its cancellations are recorded as *rivals*. When one is confirmed the rest are rejected, whatever the cluster has forgotten.
4. Only the last of them to be rejected gives the coins back. A prototype instead made the cancellation expire with the transfer.
   That leaves the case of a cancellation which is admitted in time and settles late.
5. The command says that the payment is confirmed, and not to pay again.

## Tests

In that order: `TestMintIsFoundByTheIDThatItHadWhilePending`, `TestPaymentThatSettledIsNotReportedAsNotMade`, `TestCancelledRefundIsStillOwedOnceItsOutcomeIsPruned`,
`TestOwnCancellationDoesNotMakeTheWalletStale` and `TestPaymentThatSettledIsNotReportedAsAPlainFailure`. `TestRandomHistories` holds the wallet to
every result that it reports. The planted bug is `wallet-rivals-both-give-back`.

## Cost

The coins of a rejected transfer stay out of the balance until its cancellation is finished too. The store's format changes: see [bug 48](48-salvage-pays-twice.md#cost).

## Attack

A second reader went through the orders in which a transfer and one or two cancellations can finish, with and without pruned outcomes, and found no coin that is given back twice or never,
and no wrong result.

Another reader ran 8,400 histories of `TestRandomHistoriesWithOverlappingCalls`, in which a cancellation, a check or a second try can come between any two questions of another call.
Every result was true. The first 200 seeds fail if a rejected payment gives back coins that a pending rival may spend.
