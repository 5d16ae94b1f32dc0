# 47. A wallet that has lost history sells twice for one receipt, and pays a request twice

Partly mended. 2027-01-05. It no longer sells twice, or pays a refund twice. It pays no request until its owner has accepted the loss, and can pay one again after that.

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

## What stays open

After `accept`, `PayRequest` pays a request again if every record of the first payment is lost. Take two histories, in one of which the lost wallet paid
the request. The restored wallet has the same phrase and the same request in both. A request does not say when it was made, and the cluster can only be asked
about a payment or a coin by details that were lost, such as the inputs and the nonce. So the wallet gets the same answers in both, and must pay in the one where nothing was paid.
That is why it pays nothing until its owner says so, and `wallet accept` says what is risked.

A user would see one bill paid twice. A payee that uses this wallet lists the second payment as a refund. Keep a mirror, and after a loss compare open bills with your
own records before you pay them. `TestRequestWhosePaymentIsWhollyLostIsNotPaidAgainAfterAccept`, tagged `findings`, shows it.

An old copy that has not found out that it is stale cannot doubt anything, as before. The time of a loss is the later of the host's clock at `Accept` and the
cluster's at `Check`, so an owner who skips `check` on a host with a slow clock leaves a gap of that length.

## Tests

`TestWalletRestoredFromItsPhraseAloneNeitherSellsNorPaysTwice` is the first case, through the commands. The others are
`TestWalletThatKnowsItIsStaleDoesNotSellTwiceForOneReceipt`, `TestStaleWalletDoesNotTakeAReceiptForItsAddressAsNew`,
`TestOldReceiptThatIsFirstShownAfterAcceptDoesNotSellTwice` and `TestOldCopyDoesNotPayARefundAgainAfterAccept`.
The planted bugs are `wallet-old-receipt-sells-again` and `wallet-doubtful-refund-is-paid`.

## Cost

- New payments are doubted too, for half the admission window after `accept`. If the host's clock is fast at `accept`, that lasts longer by as much.
- A doubtful refund that really is owed must be paid with `wallet pay`, and stays listed as doubtful.
- In a store that was restored without its mirror, every owner that is added needs `accept`.
- The store's format changes: see [bug 48](48-salvage-pays-twice.md#cost).

## Attack

Not yet made.
