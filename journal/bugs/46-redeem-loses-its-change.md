# 46. A redeem settles, and the wallet loses its change

Mended. 2027-01-05.

## How it showed

In the third outside trials, a wallet redeemed 100 from a coin of 1,000,000 and was left with nothing. The change was unspent in the cluster,
and no command brought it back. After a step of the host's clock, the settled redeem was also recorded as rejected.

## Cause

An order stands for many copies of one payment, with different expiries. The wallet concluded the order without having heard about all that could settle.

- It chose by its own clock which copies to ask about, so a clock that was set back hid the one that had settled.
- When outcomes were pruned, it looked for the outputs of the pruned copies only, and did so before it looked at the inputs. A copy that settled in between was missed.
- It took one copy's expiry for the end of the order, though later copies were valid.
- Once it had concluded, submitting the order again only repeated the conclusion.

## Fix

- The cluster's clock has passed every copy that it calls expired. The wallet takes the later of that time and its own, and asks until the answers run ahead of both.
- It sends every undecided copy that the cluster can have admitted, so that each gets a final answer. Only then does it turn to the coins: first
  the inputs, and then the outputs of every copy without a final answer.
- An order is rejected only if an input is gone, or its last copy has expired.
- If `Submit` cannot send an order, it still asks the cluster whether a copy has settled, and records the outputs that are unspent.
  That also brings back the change in a file that this bug has already harmed, or that was restored from its phrase.

A first prototype asked about every copy, twice. A fresh order for a day has 1,153 copies, which a provider with a low rate limit could not have
submitted, so we did not take that. The prototype also ended an order at one copy's expiry, which a second reader found.

## Tests

`TestRedeemThatSettlesLateKeepsItsChangeWhenOutcomesArePruned`, `TestSettledRedeemIsNotReportedRejectedAfterTheClockIsSetBack`,
`TestRedeemThatIsStillOnItsWayIsNotRejectedAfterTheClockIsSetBack`, `TestOrderIsFoundAtOnceAfterTheClockIsSetBack` and
`TestSubmittingARedeemAgainRecoversItsChange`. `TestRedeemThatSettlesLateKeepsItsChangeOnAClusterThatPrunes` is the first case, on real processes.
`TestSettledOrderIsFoundWhileNewPaymentsAreRefused` guards against a flaw of the prototype. `TestRandomHistories` mixes orders with late and
lost answers, pruning and steps of the clock. The planted bug is `wallet-order-goes-by-our-clock`.

## Cost

An order asks about seven more copies than before. Submitting a confirmed order again now needs the cluster, for one look-up.

## Attack

A second reader went through `wallet/issue.go` line by line, for a copy that can settle after the order has been concluded: with the clock set back or forward, with copies in doubt,
with outcomes pruned between any two questions, and with the order submitted again from a stale or salvaged wallet. None was found.

Another 3,000 random histories, with the seeds from 1,000, passed. The planted bugs of this and the wallet's other fixes were seen to be caught.

Another reader then wrote `TestRandomHistoriesWithOverlappingCalls`. In it other calls run, and time passes, while a call waits for the cluster. The coins of one look-up
are read at different moments, and payments often have several inputs or no change. In 8,400 histories no coin was lost, and no order was called rejected that settled. The test keeps 200.
