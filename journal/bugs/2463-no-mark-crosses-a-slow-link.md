# 2463. No mark crosses a slow link

Mended. 2027-01-10. An outside test of the clients found it, in two forms. No release has it.

## How it showed

With round trips of 2 s to a healthy cluster, `wallet receive` said "hand nothing over yet" on every repeat, and with 3 s so did the service.
From 1.6 s on, no command got a payment's mark out. A machine that was then put back paid the key again.

## Cause

A mark needs some ten round trips in a row, and one that is cut short begins afresh. A sale gave it 20 s, and a command 5 s, however well the cluster was answering.

## Fix

The time that answered calls take no longer counts against those limits (`sendMarksWhileAnswered`). Only the caller's deadline ends such a mark. In an outage the limits are as before.
If the last look took 2.5 s or more, a sale skips its first try of five seconds, which could not succeed and would leave the next more to do.

## Cost

Over a slow link a command, or `Close`, takes up to ten round trips longer. A sale that skips its first try takes one site's word that its mark has arrived, as it would have five seconds later.

## What is left

With round trips of 4 s, the service's sale needs a repeat, and `wallet receive` needs more than its default `--timeout`. It sold in 62 s with `--timeout 2m`.
A payment is still reported before a slow mark has arrived ([1000](1000-machine-is-put-back.md)), and `check` does not say that a mark is still owed.

## Tests

`TestASaleCrossesASlowLink` and `TestAnOwedMarkCrossesASlowLink` fail without the fix. On real processes, the command and the service sold over round trips of 2 s and 3 s, and the service over 4 s. The script that paid twice passes at 1.6 s and 3 s.

## The attack

On real processes, one copy sold over round trips of 2 s while another sold the same receipt over a fast link, at 24 moments. Exactly one sold each time. Ctrl-C ended `wallet receive` within 0.1 s at six moments, and a repeat sold once.
When all nodes were paused amid a slow mark, the service answered after 24 s and the command after 34 s.

Over round trips of 3 s, the service's sale needed more than one call, and a service that owed a mark took 17 to 37 s to stop on SIGTERM.
Over 4 s, `wallet receive` failed twice in a row with its default timeout, where 1bac1a95, whose sale does not wait like this, took 16 s. A longer default was not chosen: it would move the limit, and lengthen waits in an outage.
`TestACommandSellsOverRoundTripsOfFourSeconds` is expected to fail. With round trips of 3.1 s it passes, as the real command does at 3 s.

## Since turns

[A turn](../one-fence.md) needs one round trip, where a mark needed ten. `TestACommandSellsOverRoundTripsOfFourSeconds` now passes.
