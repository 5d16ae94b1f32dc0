# 106. A starved validator takes its own silence for a cut, and tells an honest provider to try again

Mended, for the stalls that we saw. 2027-01-05. Longer ones are a part of [bug 75](75-scarce-processors.md).

## How it showed

In a full run of CI, with `KESTREL_SEED=582753735` and a load of about 120, `TestAbusiveProviderDoesNotShutOutItsNeighbour` failed.
During the flood of calls that are reset at once, one honest payment of 15 was told "try again". No answer was wrong.

We repeated that flood 42 times beside the rest of CI, and no payment failed. With two such clusters and six busy loops on every four cores, one failed in 3 of 13 floods, and then in 6 of 26.

## Cause

A validator says "try again" when most of a group has not answered it for 450 ms, so that its callers go elsewhere. In each traced failure the attacked validator's loop kept time,
but almost no frame reached it for 470 to 680 ms, and none from the replica at its own site. We infer that its readers were waiting for a processor behind the flood, and that the failure in CI was the same.

## Fix

A site that is cut off still hears its own replica. If that one is silent too, the validator now waits twice as long before it refuses payments. Its probes and routes are as they were.

We first moved the test to a step of CI that runs ahead of other work. A second reader judged that this eased a fault test, so we undid it. The test and its place in CI are unchanged.

## Tests

`TestASilenceOfTheOwnSiteTooIsNotAtOnceTakenForACut` failed before. With the fix, no payment failed in 25 floods on the same starved cores. A stall of over 900 ms would still bring a "try again".

## Cost

A validator that reaches no replica at all, not even at its own site, says "try again" after 0.9 s, where it took 0.45.

## Attack

A second reader read the change, and ran nothing. It found no wrong answer and no endless wait: only the dispatcher's refusal reads the new flag, and the flag ends after 900 ms of silence. Four points remain.

- The fix narrows the bug. If a starved validator reads its own replica's answer to a probe, and no majority's, it still refuses at 450 ms. A stall of over 900 ms also brings a refusal.
- The cost also falls on a site that is cut off while its own replica is down. If that replica falls silent between 450 and 900 ms, refusals stop and then begin again.
- `docs/protocol.md` still gives half a second for `UNAVAILABLE`, and does not mention the 0.9 s.
- A search of the long, timed and stalls tests found none that demands "try again" within a second from a validator that hears no replica. `TestOnlyAValidatorThatIsCutOffSaysTryAgain` allows 700 ms, but its validators hear their own site.
  The dispatcher's `TestAGroupThatIsOutOfReachHasItsPaymentsRefusedAndItsQuestionsKept` does silence its group, and waits for `timing.Failover`.
