# 70. While a shard is away, a client with no money delays everyone else

Mended. 2027-01-05.

## How it showed

In the third outside trials, a client spent a coin that it had made up, at a shard that was away. It then signed eight spends a second of that payment's outputs, and sent each once.
Other payments waited up to 11 s, leaders were evicted, and the load went on after the client had left.

## Cause

The outputs stayed staged at the other shards, so each spend of them was voted busy and retried until the shard returned. Nothing bounded the payments that waited so, and retries wait for no window.

## Fix

A coordinator lets 128 KiB of payments wait beyond their sixteenth attempt. It withdraws any more by an entry in its log, and answers "shard stalled". That happens only between two attempts, when the payment holds nothing and has no outcome.
It is the withdrawal that a stranded payment has when nobody sends it again.

That withdrawal caused [bug 108](108-admitted-payment-expires.md), and has been replaced as that file describes. The first two lines of the cost below ended with it.

## Tests

`TestRivalsOfAPaymentInDoubtLeaveRoomForOtherPayments`, `TestATrickleOfRivalsDuringAnOutageDelaysNoOtherPayment`, and on real processes `TestRivalsOfAPaymentInDoubtCostNothingOnceTheyStopComing`. The planted bug is `rivals-wait-without-bound`.

## Cost

An honest payment whose rival is in doubt may now be told to try again, where it would have waited. If it is not sent again in time, it expires.
So this is a second case, beside the stranded payment, in which an admitted payment ends with no outcome. To refuse it before it is admitted, a coordinator would have to know which coins the other coordinators hold.
Each hostile payment still costs sixteen attempts, so providers still need rate limits.

## Attack

A second reader checked that a withdrawal is logged after the decision to retry and before anyone is told, that a withdrawn payment has no outcome and holds nothing, and that the count of waiting bytes
returns to zero however a payment ends. Nothing was found. This was reading only.

A later attack ran the case, and showed that the withdrawal broke the promise that an admitted payment runs to its end. That is [bug 108](108-admitted-payment-expires.md).
