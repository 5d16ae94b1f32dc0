# 850. After a restore, a request that was paid in time is called late

Mended in part. 2027-01-09. Found by a test of the clients.

## How it showed

A request of 30 s was paid at once. Its receipt, 45 s later, was listed as a refund owed.

## Cause

Payer and payee each add the cluster's present lead to the request's expiry, and that lead shrinks.

## Fix

The payee allows for what the lead can have lost, which is a second in ten.

One case is left: the payment is made during a lead, and shown after both the request and the lead have ended. No validator then remembers the lead.
The payer cannot leave room either, since an expiry before the request's may have passed by the cluster's clock. The coin is kept, as a refund owed.

## Tests

`TestAPaymentOfARequestDoesNotBecomeLateAsTheHostsCatchUp`. `TestAPaymentOfARequestIsNotLateOnceTheHostsHaveCaughtUp` shows what is left, and fails.

## Cost

During a lead, a payment that is late by a tenth of a window may count as in time.

## Attack

A second tester only read it.

## A second fix

A store now saves when the lead is due to end, at any call that reaches the cluster, and judges later receipts by that (`TestAPayeeThatHasHeardOfALeadCallsNoPromptPaymentLate`).
After a restore, `recheck` is such a call. The failing test is now of a payee that makes none during the lead, to whom the receipt is the same as one for a late payment.
The cost is that a request which expired before the lead ended may count a payment as in time that is late by the lead and a window.

## A third fix

The cluster does remember a restore, as the expiries at which it calls unknown payments lost. Before it calls a payment late by less than a window, the payee now asks about up to 25 such expiries (`TestAPayeeThatNeverHeardOfARestoresLeadCallsNoPromptPaymentLate`).
For twelve windows after a restore, a payment that is late by less than a window may so count as in time. The failing test is now only of a lead from three wrong clocks, which leaves no trace.
