# 1434. One command under a fast clock misdates the books, or stops the wallet

Mended in part. 2027-01-09. An outside test of the clients found it.

## How it showed

With a clock 40 days ahead, one payment gave all later lines that date. An `accept` refused every key until then.

## Cause

Both times came from the host, and neither ever goes back.

## Fix

The store saves how fast its host's clock is at each call that reaches the cluster, and takes that off.

## Tests

`TestAFastClockLeavesNoTraceInTheBooksOrTheDoubts`.

## Cost

One more row is read in each change. An `accept` with no `check` before it still goes by the host, and a slow clock still dates its own lines early.

## Attack

A second tester put the clock right between `check` and `accept`, and a key from that time paid twice. After a check under a fast clock, the wallet now doubts all until it next hears the cluster's time.

## A later fix

Nothing that is lost lies in the future. So a wallet that was accepted without the cluster's time now moves its doubt back to that time when it first hears it, and doubts the sales that are dated later
(`TestAnAcceptUnderAFastClockRefusesNoLaterKey`). A payment that is made just after a step forward still waits: the client cannot tell that step from a machine that has slept.
