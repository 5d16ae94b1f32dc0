# 1764. A running old copy repeats calls that come together

Mended. 2027-01-09. An outside test of the clients found it.

## How it showed

A standby's service took six receipts again, and paid two keys again.

## Cause

Calls went ahead while another's look was unanswered. A sale was reported even if its mark's look had found a later copy.

## Fix

Calls wait for a look that another call has begun, and for a new one after five idle seconds. Such a sale is [doubtful](1000-machine-is-put-back.md#a-third-fix), and the pending payments are never sent.

## Tests

`TestARunningOldCopyRepeatsNoneOfManyCallsThatComeTogether`, `TestASaleWhoseMarkFindsALaterCopyIsDoubtful`.

## Cost

One more look after each idle spell. Two copies that are both busy can still both pay a key, in the seconds between two looks.

## Since turns

[Turns](../one-fence.md) end it: only one of two busy copies wins each. `TestTwoBusyCopiesDoNotBothPayAKey` and `TestACallWhoseOwnLookIsSlowPaysNoKeyThatIsPaidMeanwhile` now pass, as does `TestTwinsThatRacePayEachKeyAndMakeEachSaleOnce`.
