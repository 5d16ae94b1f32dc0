# 480. A new leader's queue can grow for ever without counting as overloaded

Mended. 2027-01-08.

## How it showed

Eleven cores were offered 170,000 payments a second. After a hand-over, one coordinator took in 90,000 a second for six seconds while it started 18,000, and had none refused. Verifying them took the cores from the replicas, and 11,000 a second settled in time.

## Cause

A queue is overloaded if its wait is too long and it is no shorter than it has been. Both went by the wait, which is the length over the recent rate. A new leader's rate begins near nothing, so its first wait was the longest, and the queue seemed to shrink.

## Fix

Growth goes by the length. `TestAQueueThatGrowsIsOverloadedThoughItsLeaderIsGatheringSpeed` fails without that.
