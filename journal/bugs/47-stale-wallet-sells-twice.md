# 47. A wallet that has lost history sells twice for one receipt, and pays a request twice

Mended. 2027-01-05.

## How it showed

In the third outside trials, a wallet that was restored from its phrase printed "Received 250 for order-17" for an old receipt, and paid a paid request,
with no warning. A wallet that knew that it was stale did the first of those too.

## Cause

A restore without the mirror made an ordinary new wallet. `Receive` did not look at whether the wallet was stale. `Accept` ended every doubt at once.

## Fix

- `RestoreKeys`, which `wallet restore` now uses when it has no mirror, makes a store whose wallets are stale from the start.
- The wallet records the last time at which it was stale. A payment's expiry is at most the admission window after it was made, and its id is a hash
  of that expiry. So a receipt itself shows whether it can be from the lost history. If so, `Receive` keeps the coin and returns `ErrDoubtful`, also after `Accept`.
- A refund that is not known to be paid when the owner accepts, or that comes from a doubtful receipt, is listed as doubtful. `PayRefund` refuses it.

We first doubted refunds only if coins were missing, as the sign of a lost payment. Seed 7 of `TestRandomHistories` paid a refund twice: the lost payment's
cancellation had survived, and accounted for the coins. Nothing reliably shows that no payment is lost, so every unpaid refund is now doubted.

- A request now says when it was first made, and `PayRequest` refuses one from before the wallet was last stale. We first left this open, on the argument that no wallet can tell
  an old request from a new one. That holds only for a request without a date.
- A request with no date counts as from before then. No wallet pays one that is dated over an admission window ahead, so none that was paid can later look new.
  We first paid both kinds, on the argument that no wallet could tell them from new ones.
- When one owner's wallet finds that the file is an old copy, every owner's becomes stale. So does a pending payment whose inputs and change have all gone, unknown to this copy.

## What no wallet can tell

An old copy that has not found out that it is stale cannot doubt anything, as before. The time of a loss is the later of the host's clock at `Accept` and the
cluster's at `Check`, or else the cluster's when the wallet next hears it.
At first an owner who skipped `check` on a host with a slow clock left a gap of that length, in which a receipt sold twice. `TestAWalletThatIsAcceptedWithoutACheckSellsAndPaysNothingTwice` failed before that was mended.
Such an owner's first receipt or request after `accept` is now doubted, however late it comes. The owner's row has two more optional fields for this.

## Tests

`TestWalletRestoredFromItsPhraseAloneNeitherSellsNorPaysTwice` is the first case, through the commands. The others are
`TestWalletThatKnowsItIsStaleDoesNotSellTwiceForOneReceipt`, `TestStaleWalletDoesNotTakeAReceiptForItsAddressAsNew`,
`TestOldReceiptThatIsFirstShownAfterAcceptDoesNotSellTwice`, `TestRequestWhosePaymentIsWhollyLostIsNotPaidAgainAfterAccept`, `TestRequestWithNoTrueDateIsNotPaidAgainAfterAccept` and `TestOldCopyDoesNotPayARefundAgainAfterAccept`.
The planted bugs are `wallet-old-receipt-sells-again` and `wallet-doubtful-refund-is-paid`.

## Cost

- New payments are doubted too, for half the admission window after `accept`. If the host's clock is fast at `accept`, that lasts longer by as much.
- A request has one more field, which older wallets ignore. One from before `accept`, or up to five minutes after it, must be paid by its address.
  So must every request without a date, for good, once a wallet has been stale, and any from a payee whose clock is over five minutes fast.
- A doubtful refund that really is owed must be paid with `wallet pay`, and stays listed as doubtful.
- In a store that was restored without its mirror, every owner that is added needs `accept`.
- The store's format changes: see [bug 48](48-salvage-pays-twice.md#cost).

## Attack

A second reader broke the first fix in two ways, and showed that the argument about requests was no proof. An owner that only receives never found out that the file was old, and sold twice
(`TestNoOwnerSellsTwiceOnceTheStoreIsKnownToBeAnOldCopy`). Once outcomes were pruned, an old copy's pending payment ended as "too old to say" and its coins vanished unnoticed
(`TestOldCopyWhosePendingPaymentLeftNoChangeKnowsThatItIsStale`). All three are mended above.

The second reader then read those mends, for an only copy that would be taken for an old one and for owners that would make one another stale without end, and found neither.

Another reader ran 2,100 histories of `TestRandomHistoriesWithOverlappingCalls` in which the wallet may go back, again and again, to an old copy that a check exposes, or to its phrase.
Nothing was sold or paid twice. The first 200 seeds fail if the doubt of old receipts, of dated requests or of refunds is taken out.

That reader also showed that a request which is dated in the future need not be beyond telling: it is enough that no wallet pays one. That is now the rule.

A third reader found that after an `accept` without `check`, every owner that was added later had its first receipt doubted, for as long as the default owner was not used.
That is mended, and `TestOnlyTheFirstNewOwnerIsDoubtedAfterAnAcceptWithoutACheck` holds it.

A reader of the rule for an `accept` without a `check` found that a `default` owner who is never used passed that doubt to every owner added later, for ever. Now only the first to be added has it.
