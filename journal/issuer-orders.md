# Minting with keys that never meet

2027-01-04, at 3b775de. Current.

## The problem

A payment is admitted only in the five minutes before its signed expiry, which is what bounds a coordinator's memory.
Carrying a mint between key holders on separate machines takes hours or days. And each mint must spend the authority
coin that the last one made, whose details the cluster cannot give back.

## Options

| | |
|---|---|
| A longer window for mints. | A second rule in the coordinator, and outcome buckets that stay open for days. |
| Sign for an appointed time, and submit within those five minutes. | Nothing to build, but one late holder or a short outage means a new ceremony. |
| **Sign a copy for every quarter of the window, all at once.** | The copies differ only in expiry and spend the same coins, so at most one is confirmed. The core is unchanged. |

A day's order is 1,153 copies. With two signatures its file was 198 kB. The holder sees one description and answers once.

## What it cost

A copy has its own id, so "did this order settle?" is a question about many payments. Submitting first asks about
every copy so far, and resubmits the one that was confirmed. That also solves the other problem: any wallet recovers
the authority coin by submitting the last mint's order again.

My first version took "try again" for an earlier copy to mean "not confirmed". It then sent the current copy and
reported its rejection, though the order had settled. An issuer who believed that would have ordered the same mint
again. `TestSettledOrderIsNeverReportedRejected` now holds it.

An order cannot be withdrawn, except by letting it lapse or confirming another mint first. If the wallet and every file
of the last order are lost, no further mint is possible.

## The wallet's own crashes

The wallet writes a payment to its file before sending it. `TestCrashInMidPaymentLosesNoCoin` takes the file as it is
just before and just after settlement, and resumes from it at once, after the expiry, and after the outcome is pruned.
By hand, against the demo, 40 `wallet pay` commands of 1 unit were sent SIGKILL after 20 to 270 ms. 27 left a pending
payment, 39 had saved one, and after `wallet status` the balance was lower by exactly 39.
