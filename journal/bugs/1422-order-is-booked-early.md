# 1422. An order is booked before it was sent

Mended. 2027-01-09. Listed as K32, by a review of the known issues.

## How it showed

An order that was saved before midnight, and sent after it, counted on the day before.

## Cause

Its time was that of its first saving, moved only into the window of the copy that settled.

## Fix

The wallet books it when it sees it settle. For an order that it did not send, it knows only the copy's expiry: the cluster keeps no time with an outcome.

## Tests

`TestNoOrderIsBookedBeforeItWasSent`.

## Cost

None.

## The cure

2027-01-10. From level 3 a home keeps the log time of the Decide that confirms an order. Its replicas give that beside their signatures in `Proofs`, which already finds the home and has a price.
The client takes a time that two replicas give, through two sites' validators. The wallet books by it even if it saw the order settle, and saves it.

A home keeps only its last 1,024 times, and not one for as long as each outcome: the list is in every checkpoint's head and digest, so it needs a bound. An order that a restore redoes has none.
`report` names each order with no such time that is within a window of its day's beginning or end, so no day is silently wrong.

The tests are `TestAnOrderThatAnotherWalletSubmittedIsBookedWhenItSettled`, `TestTheClusterSaysWhenAnOrderSettled` and `TestAReportNamesTheOrdersWhoseDayIsInDoubt`.

## Attack

A second reader found that the time depended on when a wallet asked ([6830](6830-orders-time-depends-on-when-it-is-asked.md)).
