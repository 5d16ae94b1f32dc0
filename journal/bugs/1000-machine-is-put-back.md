# 1000. A wallet whose whole machine is put back pays and sells twice

Mended. 2027-01-09. Listed as K2 and K17, by a review of the known issues. It is also the rest of [846](846-mirror-returns.md).

## How it showed

On a real cluster, the wallets' files and the cache directory were put back. `wallet pay` paid a key again, and `wallet receive` took a receipt again. Both exited with 0.

## Cause

Everything that could show an old copy was on the machine that went back.

## Fix

The store leaves [marks](../wallet-marks.md) at the cluster, and looks for a later copy's before it acts. That entry has what is left, and why:

- a store that is lost while a mark is owed, as when that needs a shard that is away;
- a last mark that is over 35 days old, pruned, or lost in a restore of the cluster;
- a later copy that sent no mark, since it had no mirror or was of an earlier release;
- a Go call that has no cluster, such as `Refunds`, before any that asks the cluster.

## Tests

`TestAWalletWhoseWholeMachineIsPutBackPaysNoKeyAgain`, `TestTwoMirrorsOnTwoMachinesDoNotBothSell`, and the rest of `wallet/fence_test.go`.
`TestAnOldCopyListsNoPaidRefundAsOwed` showed the last, which [is mended](#reads-without-the-cluster).

## Cost

A quiet store's sale or payment waits for three or four more answers from the cluster, and one more commit. The entry has the rest.

## A failed attempt

`Close` at first sent an owed mark even after a failed write. Its number had not been saved, so the store then took itself for an old copy. `TestAKeyPaysOnceWhicheverWriteFails` showed that.

## Attack

A second tester showed four faults on a real cluster, which are mended:

- An old copy that could not look, in an outage, refused a paid key as if it were unpaid. A dry run never looked (`TestAnOldCopyThatHasNotLookedCallsNoKeyUnpaid`).
- A stale copy sent the mark for an old revocation, and so made the latest copy stale (`TestAnOldCopysRevocationDoesNotMakeTheLatestStale`).
- A crash forgot that a mark was owed (`TestAMarkThatIsOwedIsSentAfterACrash`).
- Under a low limit, a service that had idled for hours could not finish a look in time, and sent no more marks (`TestAnIdleServiceStillSendsMarksUnderALowLimit`).

With a window of 2 s and a limit of 5 a second, that tester's script still sells twice: no look ends, so no mark is sent. By our sums, looks alone need that whole limit at that window, and a 150th of it at the default.
Giving the background mark 30 s did not mend it. The tester also measured the cost when a coordinator is away, which the entry on marks has.

## A second fix

A busy store sent a mark only every 30 s. Now [every change has one](../wallet-marks.md#a-mark-for-every-change) before it is reported (`TestABusyStoreThatIsCopiedAndLostBetweenTwoMarksDoesNotSellTwice`).
The command `refunds` looks for marks before it calls one owed (`TestAShopsCommandsSayWhatIsTrueAfterMishaps`). With no cluster, an old copy has the same bytes as a store that was only closed, so no listing can tell them apart.
Calling all of them doubtful would be worse: that tells the merchant to pay the address, and the refund would later be listed as owed. `PayRefund` always looks.

A second reader's report: "Ran. On a healthy cluster, one caller's short deadline stopped other calls from waiting for marks, and a machine that was put back sold twice; that was mended, and the script now holds. Three minutes of mixed calls under kills and pauses left the books agreeing."

## A third fix

A sale is now reported only once the cluster has a twin of its mark. It waits for up to 25 s, and then says to try again. A call with no key leaves a row that one repeat takes. If the mark's look finds a later copy, the sale is doubtful.
The service's `GetRequest` waits likewise. Sending the mark before saving the sale would have needed a second mark afterwards, for a copy from between the two.
The tests are in `wallet/salemark_test.go`, and `TestTheServiceShowsNoRequestAsPaidBeforeItsMarkHasArrived`.

The cost is availability. A store makes no sale while both twins need groups that are away, while it reaches only one site, or while its limit is too low for a look and a mark in 20 s.
Marks are left in order, so one that is stuck holds up the store's sales until the next expiry, which is up to half a window.

What is left: a payment is reported without its mark, since it has settled by then. Reads with no cluster show a sale as soon as it is saved (`TestARequestIsNotShownAsPaidBeforeItsMarkHasArrived` failed).

## Since turns

[Turns](../one-fence.md) have replaced marks. A payment is sent only after its turn is won, and a turn never expires. `TestAStoreThatIsLostWhileItsMarksFailDoesNotPayTwice` now passes.

## Reads without the cluster

2027-01-10. Two reads gave an answer that only the cluster could bear out. Each now gives none until it has.

- **A request is not paid while its sale is open.** `Request`, `Requests`, `NewRequest`, the commands and the service's books call it *pending*. Before, two copies could both show it as paid.
  So something must close a sale that a crash leaves open. `Resume`, `Check` and `Maintain` do, and so does showing the receipt again, which gives `ErrReceived` only after that. The copy that loses then has the request as doubtful, which the command now prints too.
- **`Refunds` calls nothing owed until the store has looked** since it was opened. It returns its list with `ErrUnchecked`, so a released program stops. The command asks the cluster, and otherwise prints `unchecked`. The service looks, or says to try again.
  A new state with no error would read as "owed" to those programs, and "doubtful" tells the merchant to pay the address.

The tests are in `wallet/offline_test.go`, and each half has a planted bug. A list is still only as late as the store's last look, which a service makes every five seconds. `PayRefund` needs a turn, so it never pays twice.

## Forgotten requests: an attempt that failed

A copy lacks the requests that were made after its last turn, and is not told so. It refuses their receipts until they are made again, which pays nothing twice. A service takes that turn within 200 ms.

f7d2113e had the service win the turn before it handed a request out. The old copy was then stale, and still said that it had made no such request, since a turn brings nothing back.
Each sale took one more turn, 100 ms on the test's clock, and no request could be made in an outage. Go's `NewRequest` and the command have no cluster, so they gained nothing. d7cb7047 reverts it.
