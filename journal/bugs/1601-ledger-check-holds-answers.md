# 1601. The check of the ledger holds answers for six seconds after an outage

Open: the fix below was undone, since 1840 is worse. 2027-01-09. From the attack on [1381](1381-validator-acts-on-a-ledger-that-went-back.md). No answer was wrong.

## Cause

After a silence, a validator holds a coordinator's answers until that confirms two old payments again. If one waited for a shard or a hung archive, the check ran out twice, at three seconds each.

## Fix

The check also asks about a payment that was never made. A ledger that lacks the old payments denies them as soon as it answers for that one, but for a read of its disk.
So half a second after that answer, the held ones pass. The check goes on, and a later denial still stops the validator.
A bound on time alone had let a coin be spent twice, since it also ran while the coordinator answered no question at all.

## Tests

`TestACheckThatWaitsForAShardOrAnArchiveHoldsUpNoOtherPayment` is expected to fail. `TestTimeAloneLetsNoAnswerPassACheck` and `TestALateDenialStillStopsAValidatorForGood` guard the rest.
`TestRunningValidatorsSpendNoCoinTwiceInALedgerThatWentBack` still passes on real processes. The wait itself was not run on those.

## Cost

If a ledger has gone back and its disk takes over half a second to show that, answers pass meanwhile. That took three seconds before.

## Attack

A unit test shows that cost: [1840](1840-slow-denial-lets-answers-pass.md).
