# 1821. A program's second list to the same payees is refused

Mended. 2027-01-09. `TestKilledServiceEndsWithExactBooks` met it once.

## Cause

The rule of [1004](1004-edited-list-under-a-new-key.md) refused a list under a new key if an unfinished one had most of its addresses, and had paid one of its lines. 1bac1a95 said that a new key pays every line.
And if a kill left the first list with no payment, the second could overtake it, which ended the first.

## Fix

A program abandons a list that it has corrected, and sees through one that it means. So the second list waits while the first has a call, and for 5 s after that call has failed or the store has been opened.
It is paid if a call under the first's key tells its caller that every line is paid. Otherwise it is refused as before, even if the wallet has meanwhile finished the first by itself. `wallet/listturns.go` has the rule.

## What was tried

The test's lists were first given references. A second reader did not accept that, since the test was not wrong. It has its old workload again.
Waiting only for a list that is running would not do, since after a kill either caller may be the first to repeat. Nor would "try again", since a corrected list would be repeated until the wallet had finished the first.

## Tests

`TestAProgramsSecondListToTheSamePayeesIsPaidOnlyIfItSeesTheFirstThrough` and `TestTwoTriesAtAListThatWaitForARepeatPayOnce`.
The killed service's test was also run with 4 owners in place of 40, and no two lists the same, so that lists often meet. It failed 3 runs of 3 before the fix, and passed 23 of 23 after it.

## Cost

A corrected copy is refused up to 5 s later. Any new list of a program waits likewise for an interrupted one that has made no payment.
A program that sends a corrected list while it still waits for the first, or goes on repeating that, pays both, as in 1bac1a95: it makes the same calls as one that means both.
A list that is identical to an unfinished one, or comes from a file, is refused at once as before ([802](802-two-lists-pay-one-line.md)). The killed service's test can draw two identical lists at once, by calculation in at most one run of 1,000 (35 lists, each beside 23 others, of 780,000 possible).

## Attack

On real processes it found two faults that the wait had brought: [2100](2100-wait-ends-with-its-call.md) and [2101](2101-list-without-money-holds-up-others.md).
By reading, a list also waits for as long as a program repeats a partly paid one that it resembles. And a call counts as told if its connection is open, though a proxy's client may have gone.

## What is left

`TestASecondListToTheSamePayeesIsPaidThoughTheFirstIsRepeatedLate` shows the refusal, and is expected to fail.
