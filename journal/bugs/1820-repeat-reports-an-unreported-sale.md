# 1820. A keyed repeat reports a sale that another copy has made

Mended. 2027-01-09. The attack on the fix for 1000 found it on real processes.

## How it showed

A keyed `Receive` was told to try again, since its mark could not arrive. An older copy then accepted that receipt. The first store's repeat accepted it too, and `GetRequest` showed no doubt.

## Cause

The store did not record whether a sale had been reported, and took any repeat for one that had. `TakeToken` shared that.
`GetRequest` guessed from whether any mark was owed, which the look that finds a later copy forgets.

## Fix

A sale's own commit saves it as *open*. Whatever reports it, be that the first call, a repeat or `GetRequest`, first waits for a mark and then closes it in another commit. If the wallet has lost history by then, that commit makes the sale doubtful for good.
A closed sale keeps its result, and its repeat waits for no mark.

We rejected a row that a keyed call writes when it gives up, as a call with no key does. A store that dies while it waits would have none.

## Tests

`TestAKeyedRepeatDoubtsAnUnreportedSaleThatAnotherCopyMayHaveMade` has receipts and tokens, a crash, `accept`, and repeats that come together. It and `TestTheServiceDoubtsAnUnreportedRequestThatAnotherCopyMayHaveSold` failed before.
`TestAKeyedSaleThatWasReportedKeepsItsResult` shows that no more is doubted. On real processes, the finder's script still accepted twice before the fix, and gave "doubtful" for the repeat after it.

## Cost

One more commit for each sale of a store that sends marks, which calls that come together share. We did not time it.
A sale that is never reported keeps a small row, and is doubtful once the wallet has lost history, even if its mark did arrive.

## Attack

A second tester killed a real service at random moments of 67 sales, and every repeat was accepted. With an older copy selling in between, the only second sales were those of [2000](2000-unsent-mark-hides-another.md), whose fix ended them.
