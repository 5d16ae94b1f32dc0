# 123. A link that flaps in step with the heartbeats hides a holder from a poll, and a committed entry is lost

Mended. 2027-01-05.

## How it showed

In seed 52000059 of the simulator, with the fault `roll-back-beside-a-lone-holder`. A disk has gone back, one site is lost, and the only holder of an entry has a link that is up half of the time, and never down for over 25 ms.

## Cause

Heartbeats left exactly 50 ms apart, which was also the link's period. Every one met it down, so the holder counted as absent ([bug 102](102-poll-gives-up-on-a-sound-holder.md#where-the-line-is-and-why)).

## Fix

While a replica is recovering, or hears of a poll, and has no leader, each of its heartbeats leaves at a random moment within its 50 ms.

## Tests

`TestAPollWaitsForAHolderWhoseLinkFlapsInStepWithItsHeartbeats` lost the entry in 5 of its 10 phases, and now passes with all. `TestNoFlapKeepsStepWithTheHeartbeatsOfAPoll` holds the rule itself. The planted bug is `heartbeats-keep-step-with-a-flap`.

## Cost

None. There are as many heartbeats as before.

## Attack

A second reader drew 400 forms of bug 102's case. The holder's link flapped with a period of 25 ms to 1.2 s, in one direction or both, and was up for 30 to 70% of the time.
Before the fix 26 lost an entry, and with it none did. In 22, nothing had committed after two minutes, where before it was 26. Those have three faulty sites. In the three with a log of the usual length that we read,
the replica that had gone back was barred from the poll, so the group needed the flapping site's vote.
