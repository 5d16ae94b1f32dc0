# 2460. A post that is cut off leaves its sale for a till to report again

Mended. 2027-01-10. An outside test of the clients found it.

## How it showed

A shard was paused for ten seconds while a posted receipt waited for its mark. `GetRequest` then reported the sale, and a `Receive` of the same receipt was accepted too, in 2 of 2 such sales.

## Cause

A post was a `Take` with no key. Such a call, if it gives up, lets one repeat report its sale. But a posted receipt's sale is reported by its request.

## Fix

`TakePosted` neither leaves a sale to a repeat, nor uses up one that a till has left. A repeated post waits for the mark of a sale that is still open.

## Cost

None.

## Tests

`TestAPostWhoseMarkFailedLeavesNoSaleForATillToReport` and `TestAPostLeavesATillItsRepeat` fail if a post is a plain `Take`. The script that showed it now passes on real processes.

## The attack

The change was read, and the script was run again on real processes: two posts that were cut off were reported only by their requests. Nothing new was tried or found.
