# 2340. A look trusts its second answers, however old they are

Mended. 2027-01-10. The attack on the fix of [2280](2280-look-ends-with-old-answers.md) found it. That fix left it, and did not cause it.

## How it showed

A standby's service was paused for over five seconds in a look, went on, and was paused again as the look asked once more. A later copy paid a key meanwhile, and stopped.
The standby then paid the key again, in 4 of 14 runs on real processes. With both pauses at rest, it did so in none of 7.

## Cause

A look counted as recent from its end. So its answers served calls that came long after its questions, in five ways: a call shared the look, or the first look, or skipped its own for five seconds,
a payment that had been held back was let go, and a mark was sent whose number hid the other copy's.

## Fix

A look is as old as its last questions. A call goes by them only if they were asked in the last five seconds, or after it came (`isFreshFor`). A mark goes by another call's look only in the first case.

## What else was tried

A look went on asking for as long as a timer beside it showed that the process had stood still. That does not help if the answers are held up outside the process.

To fail a look whose second answers are slow too was not built. No key could then be paid where every answer takes over five seconds.

## Cost

A store waits for a look sooner, by as long as the last one took. With a call every 3 s and answers after 3.1 s, the slowest of 20 payments took 16 s in place of 9 s. With answers after 5.3 s or 8.3 s, the slowest took as long as before.
On real processes, under limits of 15, 5 and 2 a second, every payment and sale went through, as before.

## What is left

A call still goes by the second answers to a look that asked after it came, however late they are. So two copies can both pay a key if both have the call at once, and one is held up again and again.
That call cannot tell those answers from a slow link's, and a single pause between its look and its payment does the same. It belongs to [1764](1764-running-old-copy-repeats-calls.md), and `TestACallWhoseOwnLookIsSlowPaysNoKeyThatIsPaidMeanwhile` is expected to fail.

## Tests

`TestACopyThatIsPausedAsASlowLookAsksAgainPaysNoKeyAgain`, `TestNoCallGoesByOldAnswersToQuestionsFromBeforeItCame` and `TestAMarkThatFollowsASlowLookHidesNoOtherCopys` fail without the fix.
`TestAStoreWhoseLooksAreAllSlowPaysItsKeys` passes with it and without. On real processes, none of 19 runs now paid again, and 2 of 5 without the fix.

## The attack

The change was read for a call that goes by an old look, and none was found beyond the one above. No process was paused. The two copies that were raced for [2463](2463-no-mark-crosses-a-slow-link.md) sold nothing twice.
