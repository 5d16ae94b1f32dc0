# 184. A connection that is reset every few seconds holds up a poll for good

Mended. 2027-01-06.

## How it showed

A tester of the core found it. Sites a and b have vanished, and the connections between c and d are reset for 60 ms in every four seconds. Payments take 0.7 s. Then c restarts, and there was no leader for as long as the resets lasted, in 2 of 2 runs.
The last change for [bug 162](162-poll-ends-before-connections-open.md) had caused it.

## Cause

Each time that the link to d opened, c gave a and b five more seconds in which to connect.

## Fix

That of [bug 183](183-interrupted-poll-passes-over-a-far-holder.md). A link that opens renews nothing. The wait begins again only when fewer than two peers have answered in the last second, which a short break does not bring about.

## Tests

`TestALinkThatOpensRenewsNoContact` fails without the fix. `TestAPollEndsThoughALinkKeepsBreakingForAMoment` holds the replica's side of the new rule. With the tester's steps, a mint was confirmed 6.4 s after the restart. With no resets the tester had measured 6.2 s.

## Cost

None beyond that of bug 183.

## Attack

Not yet made.
