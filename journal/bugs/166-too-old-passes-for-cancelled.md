# 166. A payment that is too old to say passes for cancelled, or for rejected

Mended. 2027-01-06.

## How it showed

A second reader of the wallet's fixes found it. Under a retention period, a payment with no change settled unknown to its payer, and the payee spent the coin. Once its outcome had been pruned,
`kestrel wallet cancel` exited with 0, as for a cancellation. `kestrel wallet pay` said "try again", and that the balance was up to date, as for a rejection.

## Cause

The library rightly returns "too old to say" when neither the cluster nor the coins can tell. The commands took all that is not confirmed for rejected, and the guide did not list this result.

## Fix

Both commands now fail with a message that the payment may have settled, and not to pay again unless the payee has had nothing. The guide and the comments of `Pay` and `Cancel` list the result.
It stays a result and not an error, since any error but `ErrPending` promises that nothing was paid, and this payment is no longer pending.

## Tests

`TestAPaymentThatIsTooOldToSayPassesForNeitherRejectedNorCancelled` fails without the fix, for both commands. In the reader's steps, `cancel` now fails with that message. The paused `pay` heard its confirmation in our run, so only the test shows that half.

## Cost

None.

## Attack

Another reader found the same mistake in `kestrel wallet refunds`. A backup held a pending refund that had in truth expired, and was put back after the outcome was pruned. The command listed it as refunded.
It now says that only of a confirmed payment, and lists this one as doubtful (`TestARefundIsListedAsRefundedOnlyIfItIsConfirmed`). Nobody has attacked this last change yet.
