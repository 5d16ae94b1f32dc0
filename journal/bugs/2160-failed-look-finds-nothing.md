# 2160. A running old copy takes a look that failed for one that found nothing

Mended. 2027-01-09. An outside test of the clients found it, in two forms.

## How it showed

A standby's service paid a key again when one call came during an outage of 7 s, or of 1.3 s for a caller with 2 s to spare.
In the other form it answered 404 for a paid key during an outage, and 8 s later, on a healthy cluster, paid up to three of six keys again.
Dry runs, giving up a list and orders under a key had the same fault.

## Cause

Only the store's first look had to succeed. `lookFirst` dropped the error of any later one. And for 30 s after a miss, calls did not wait for a look that another had begun.
A look also counted as recent from its first answer, before what it had found was saved.

## Fix

One rule, in `lookFirst`: a call that takes a row's absence for a fact either knows of a look that ended in the last five seconds, with none failed since, or waits for one and gives its error.
A payment is still saved, and `maySend` holds it until a look succeeds, as after opening. If a failing mark has the turn, a look that saves nothing goes beside it, so that the mark holds up no payment.

## Tests

`TestARunningOldCopyPaysNoKeyAgainAcrossAnOutage`, `TestAFailedLookExcusesNoLaterCallFromLooking` and `TestARunningOldCopyCallsNothingUnpaidInAnOutage` fail without the fix.
`TestARunningStoreSendsAfterAnOutageWhatItSavedInIt` shows what must stay, so it passes without the fix too. It fails if `maySend` does not look again. The finder's scripts now hold on real processes.

## Cost

In an outage a running store says "try again" where it used to say "no such key", and takes no receipt whose look fails. Payments wait for one look after it. A healthy cluster is asked no more than before.
What [1764](1764-running-old-copy-repeats-calls.md) leaves is unchanged: a busy copy trusts a look for five seconds.

## Attack

A standby that was paused in a look still paid a key again: see [2280](2280-look-ends-with-old-answers.md). `TestALookGoesBesideAMarkThatIsFailing` now covers the look that needs no turn.
With two sites killed or paused, on loopback, no call of a sound service took over 0.8 s, with eight payers or with one. Two services under faults kept exact books over 1,054 keys.
